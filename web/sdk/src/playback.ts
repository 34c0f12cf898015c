// What has arrived and been checked, waiting for the game; and the hashes that the game gave back.

import type { SnapshotClaim } from "./messages.js";
import type { MatchSpec } from "./spec.js";
import type { MatchEvent, SeatHash, Turn } from "./turn.js";
import { usefulTurns } from "./uploads.js";

/**
 * What a game must do, in order, to stay in step. The first duty is `begin` or `restore`. Either
 * may come again, if a snapshot turns out to be wrong: it replaces the world.
 */
export type Duty =
  /** Make the world from the match's seed and setup. */
  | { kind: "begin"; spec: MatchSpec }
  /** Load the world as it was after `turn`, and answer with `restored`. */
  | { kind: "restore"; turn: number; state: Uint8Array }
  /** Advance the world by this turn. */
  | { kind: "play"; turn: Turn }
  /** Answer with `report` and the world's hash. */
  | { kind: "hash"; turn: number }
  /** Answer with `save`, the world's hash and its bytes. Equal worlds must give equal bytes. */
  | { kind: "save"; turn: number };

/** A browser cannot stop reading, so above this the client hangs up until half is played. */
const WAITING_BYTES_MAX = 16 << 20;
/** Roughly what holding a parsed turn costs beside its bytes. */
const TURN_OVERHEAD_BYTES = 512;
/** More turns than the jitter buffer holds at 60 a second: the game is behind, so hold none back. */
const BEHIND_TURNS = 10;
/** A divergence is flagged within 40 turns of its reports, which may themselves be late. */
const REMEMBERED_TURNS = 128;

/** The players' hashes of one turn differ, and this game's is not that of a majority. */
interface Desync {
  turn: number;
  /** Another hash has a majority. If none has, nobody can tell which game is wrong. */
  isOutvoted: boolean;
}

export class Playback {
  /** Where the game's world comes from. */
  origin: "nowhere" | "seed" | { claim: SnapshotClaim; loaded: boolean } = "nowhere";
  /** The number of the next turn to play. */
  played = 0;
  /** The number of turns that the match had when this playback began. */
  goal = 0;
  /** The turn that held `ending`: the room is waiting for its hash. */
  ending: number | null = null;
  /** The game's hash after that turn. */
  finalHash: bigint | null = null;
  /** A desync that the owner has not been told of yet. */
  desync: Desync | null = null;
  lagging: number[] = [];
  /** Whether the rest should wait in the server's log. */
  isFull = false;
  /** It comes before the next turn. */
  private duty: Duty | null = null;
  /** By number, which makes a queue whose front is cheap to take however long it is. */
  private readonly turns = new Map<number, { turn: Turn; release: number }>();
  private waitingBytes = 0;
  private hashes: { turn: number; hash: bigint }[] = [];

  get turnsWaiting(): number {
    return this.turns.size;
  }

  /** Whether the game has a world, and has been given every duty up to its next turn. */
  get isBetweenTurns(): boolean {
    const { origin } = this;
    return !this.duty && (typeof origin === "string" ? origin === "seed" : origin.loaded);
  }

  get isEmpty(): boolean {
    return !this.duty && this.turns.size === 0;
  }

  begin(spec: MatchSpec): void {
    [this.origin, this.duty] = ["seed", { kind: "begin", spec }];
  }

  restore(claim: SnapshotClaim, state: Uint8Array): void {
    this.origin = { claim, loaded: false };
    this.duty = { kind: "restore", turn: claim.turn, state };
    this.played = claim.turn + 1;
  }

  push(turn: Turn, release: number): void {
    this.turns.set(turn.number, { turn, release });
    this.waitingBytes += turn.bytes.length + TURN_OVERHEAD_BYTES;
    this.isFull ||= this.waitingBytes > WAITING_BYTES_MAX;
  }

  /** The next duty that is due. `seat` is `null` for a spectator. */
  next(now: number, spec: MatchSpec, seat: number | null): Duty | null {
    const [duty, waiting] = [this.duty, this.turns.get(this.played)];
    if (duty) {
      this.duty = null;
      return duty;
    }
    if (!waiting || !this.isBetweenTurns) return null;
    if (now < waiting.release && this.turns.size <= BEHIND_TURNS) return null;
    const { turn } = waiting;
    this.turns.delete(this.played++);
    this.waitingBytes -= turn.bytes.length + TURN_OVERHEAD_BYTES;
    this.isFull &&= this.waitingBytes > WAITING_BYTES_MAX / 2;
    if (turn.number % spec.hashEveryTurns === 0) this.duty = { kind: "hash", turn: turn.number };
    const worthSaving = seat !== null && turn.number + usefulTurns(spec) >= this.goal;
    for (const item of turn.items) {
      if (item.kind !== "input") this.witness(turn.number, item, seat, worthSaving);
    }
    return { kind: "play", turn };
  }

  remember(turn: number, hash: bigint): void {
    const recent = (kept: { turn: number }) => kept.turn + REMEMBERED_TURNS >= turn;
    this.hashes = [...this.hashes.filter(recent), { turn, hash }];
    if (turn === this.ending) this.finalHash = hash;
  }

  private witness(
    turn: number,
    event: MatchEvent,
    seat: number | null,
    worthSaving: boolean,
  ): void {
    if (event.kind === "snapshot_due") {
      this.duty = { kind: worthSaving ? "save" : "hash", turn };
    } else if (event.kind === "ending") {
      this.duty ??= { kind: "hash", turn };
      this.ending = turn;
    } else if (event.kind === "lagging") {
      this.lagging = event.seats;
    } else if (event.kind === "diverged") {
      this.compare(event.turn, event.hashes, seat);
    } else if (event.kind === "ended") {
      this.compare(this.ending ?? turn, event.hashes, seat);
    }
  }

  /** Compares the game's hash of `turn` with those that the players reported. */
  private compare(turn: number, votes: SeatHash[], seat: number | null): void {
    const remembered = this.hashes.findLast((kept) => kept.turn === turn);
    // A flag may come after the hash is forgotten. It holds this seat's own report, which came
    // from this game if the turn is one that it played live.
    const reported = votes.find((vote) => vote.seat === seat && turn >= this.goal);
    const own = (remembered ?? reported)?.hash;
    const hasMajority = (hash: bigint) => {
      const backers = votes.filter((vote) => vote.hash === hash).length;
      return backers >= 2 && 2 * backers > votes.length;
    };
    if (own === undefined || hasMajority(own) || votes.every(({ hash }) => hash === own)) return;
    // Of several flags in one turn, one that has a majority says the most.
    const isOutvoted = votes.some(({ hash }) => hasMajority(hash));
    if (isOutvoted || !this.desync) this.desync = { turn, isOutvoted };
  }
}
