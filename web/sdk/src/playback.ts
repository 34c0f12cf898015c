// The queue of verified turns that wait for the game, and the hashes that the game has given back.

import type { SnapshotClaim } from "./messages.js";
import type { MatchSpec } from "./spec.js";
import { hasEvent, suspends, type MatchEvent, type SeatHash, type Turn } from "./turn.js";
import { usefulTurns } from "./uploads.js";

/**
 * Something that the game must do to stay in sync. Requests must be carried out in order.
 *
 * The first request is `begin` or `restore`. Either may come again if the world turns out to be
 * wrong, and then replaces it.
 */
export type Request =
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

/**
 * The most bytes of turns that may wait for the game. A browser cannot stop reading from a
 * WebSocket, so above this the client throws turns away or disconnects, and asks for them again later.
 */
const WAITING_BYTES_MAX = 16 << 20;
/** The approximate memory cost of a parsed turn, in addition to its bytes. */
const TURN_OVERHEAD_BYTES = 512;
/**
 * When more turns than this are waiting, the game is behind and none is delayed. The jitter buffer
 * never holds this many, even at 60 turns a second.
 */
const BEHIND_TURNS = 10;
/**
 * How many turns a hash is remembered for. The room announces a divergence within 40 turns of the
 * reports, which may themselves be late.
 */
const REMEMBERED_TURNS = 128;

/** A turn for which the players' hashes differ, and this game's hash has no majority. */
export interface Desync {
  turn: number;
  /**
   * Whether a snapshot that the game came from is the likely cause: another hash has a majority, or
   * the dispute is about that very snapshot. Otherwise nobody can tell which game is wrong.
   */
  discreditsSnapshot: boolean;
  /**
   * Whether another hash has a majority. For a player the event must also have its seat in the
   * minority, with this game's hash, so that no seat takes over the majority's world off the record.
   */
  isOutvoted: boolean;
}

/** A turn for which some seats contradict this game, while others in play have yet to report. */
interface Dispute {
  turn: number;
  /** How many seats contradict it. */
  against: number;
  reporters: number[];
  isTold: boolean;
}

export class Playback {
  isSuspended = false;
  /** Where the game's world comes from. */
  origin: "nowhere" | "seed" | { claim: SnapshotClaim; loaded: boolean } = "nowhere";
  /** The number of the next turn to play. */
  played = 0;
  /** The number of turns that the match had when this playback began. */
  goal = 0;
  /** The turn that held `ending`, whose hash the room is waiting for. */
  ending: number | null = null;
  /** The game's hash after that turn. */
  finalHash: bigint | null = null;
  /** A desync that the game has not been told about yet. */
  desync: Desync | null = null;
  /**
   * The desyncs in the turns below `goal`, but for those that later reports overturned. The first is told once a
   * later turn has been played, since a `started` would show them to be about the players of a recorded log.
   */
  private oldDesyncs: Desync[] = [];
  /** The turn of the last flag, if that did not outvote this game. */
  upheld: number | null = null;
  /** The latest dispute that is still open. */
  private dispute: Dispute | null = null;
  /** The turn of a dispute that the game has not been told about yet. */
  disputed: number | null = null;
  /** The seats that the turns played show to be out of play. A snapshot hides those that went before it. */
  private outOfPlay = new Set<number>();
  /** The last turn that held `snapshot_due`. */
  snapshotDue = -1;
  lagging: number[] = [];
  /** Whether the queue has been overfull, and half of it has yet to be played. */
  isFull = false;
  /** Whether each turn waits for its time however many are waiting, as those of a broadcast do. */
  isPaced = false;
  /** A request that must be handed out before the next turn. */
  private request: Request | null = null;
  /** The waiting turns, by number. Unlike an array, a map is cheap to take the first entry from. */
  private readonly turns = new Map<number, { turn: Turn; release: number }>();
  private waitingBytes = 0;
  private hashes: { turn: number; hash: bigint }[] = [];

  /** The turn of the snapshot that the world came from, if it did. */
  get snapshotTurn(): number | null {
    return typeof this.origin === "string" ? null : this.origin.claim.turn;
  }

  get turnsWaiting(): number {
    return this.turns.size;
  }

  /** Whether the game has a world, and has been given every request that precedes its next turn. */
  get isBetweenTurns(): boolean {
    const { origin } = this;
    return !this.request && (typeof origin === "string" ? origin === "seed" : origin.loaded);
  }

  get isEndingNext(): boolean {
    const waiting = this.turns.get(this.played);
    return !this.request && waiting !== undefined && hasEvent(waiting.turn, "ending");
  }

  get isEmpty(): boolean {
    return !this.request && this.turns.size === 0;
  }

  begin(spec: MatchSpec): void {
    [this.origin, this.request] = ["seed", { kind: "begin", spec: { ...spec } }];
  }

  restore(claim: SnapshotClaim, state: Uint8Array): void {
    this.origin = { claim, loaded: false };
    this.request = { kind: "restore", turn: claim.turn, state };
    this.played = claim.turn + 1;
  }

  push(turn: Turn, release: number): void {
    this.turns.set(turn.number, { turn, release });
    this.waitingBytes += turn.bytes.length + TURN_OVERHEAD_BYTES;
    this.isFull ||= this.isOverfull;
  }

  get isOverfull(): boolean {
    return this.waitingBytes > WAITING_BYTES_MAX;
  }

  stopPacing(): void {
    if (this.isPaced) this.turns.forEach((waiting) => (waiting.release = 0));
  }

  /** Returns the next request that is due. `seat` is `null` for a spectator. */
  next(now: number, spec: MatchSpec, seat: number | null): Request | null {
    const [request, waiting] = [this.request, this.turns.get(this.played)];
    if (request) {
      this.request = null;
      return request;
    }
    if (!waiting || !this.isBetweenTurns) return null;
    if (now < waiting.release && (this.isPaced || this.turns.size <= BEHIND_TURNS)) return null;
    const { turn } = waiting;
    this.turns.delete(this.played++);
    this.waitingBytes -= turn.bytes.length + TURN_OVERHEAD_BYTES;
    this.isFull &&= this.waitingBytes > WAITING_BYTES_MAX / 2;
    if (turn.number % spec.hashEveryTurns === 0) this.request = { kind: "hash", turn: turn.number };
    const worthSaving = seat !== null && turn.number + usefulTurns(spec) >= this.goal;
    for (const item of turn.items) {
      if (item.kind !== "input") this.observe(turn.number, item, spec, seat, worthSaving);
    }
    this.isSuspended ||= suspends(turn);
    if (turn.number >= this.goal) {
      this.releaseOldDesync();
      this.reviewDispute(spec);
    }
    return { kind: "play", turn };
  }

  /** Whether a majority contradicts the game, or nobody is left to break a tie. */
  private isLost({ against, reporters }: Dispute, spec: MatchSpec): boolean {
    const inPlay = everySeat(spec).filter((it) => !this.outOfPlay.has(it));
    const voters = new Set([...reporters, ...inPlay]).size;
    return 2 * against > voters || voters === reporters.length;
  }

  /** Tells of a new dispute, and makes it a desync once the seats that it waited for have gone. */
  private reviewDispute(spec: MatchSpec): void {
    const { dispute } = this;
    if (dispute && this.isLost(dispute, spec)) {
      this.desync ??= { turn: dispute.turn, discreditsSnapshot: false, isOutvoted: false };
      this.dispute = null;
    } else if (dispute && !dispute.isTold) {
      [this.disputed, dispute.isTold] = [dispute.turn, true];
    }
  }

  private releaseOldDesync(): void {
    [this.desync, this.oldDesyncs] = [this.desync ?? this.oldDesyncs[0] ?? null, []];
  }

  remember(turn: number, hash: bigint): void {
    const recent = (kept: { turn: number }) => kept.turn + REMEMBERED_TURNS >= turn;
    this.hashes = [...this.hashes.filter(recent), { turn, hash }];
    if (turn === this.ending) this.finalHash = hash;
  }

  private observe(
    turn: number,
    event: MatchEvent,
    spec: MatchSpec,
    seat: number | null,
    worthSaving: boolean,
  ): void {
    if (event.kind === "snapshot_due") {
      this.snapshotDue = turn;
      this.request = { kind: worthSaving ? "save" : "hash", turn };
    } else if (event.kind === "ending") {
      this.request ??= { kind: "hash", turn };
      this.ending = turn;
    } else if (event.kind === "lagging") {
      this.lagging = [...event.seats];
    } else if (event.kind === "started") {
      [this.oldDesyncs, this.dispute] = [[], null];
      this.outOfPlay = new Set(everySeat(spec).filter((it) => !event.present.includes(it)));
    } else if (event.kind === "joined") {
      this.outOfPlay.delete(event.seat);
    } else if (event.kind === "left" || event.kind === "dropped") {
      this.outOfPlay.add(event.seat);
    } else if (event.kind === "diverged") {
      this.compare(event.turn, event.hashes, event.minority, spec, seat);
      const canWait = !(this.desync?.discreditsSnapshot && this.snapshotTurn !== null);
      if (turn < this.goal && canWait && this.desync) {
        this.oldDesyncs.push(this.desync);
        this.desync = null;
      }
    } else if (event.kind === "ended") {
      this.releaseOldDesync();
      this.compare(this.ending ?? turn, event.hashes, null, spec, seat);
      this.reviewDispute(spec);
    }
  }

  /** Compares the game's hash of `turn` with those that the players reported. The final hashes have no `minority`. */
  private compare(
    turn: number,
    votes: SeatHash[],
    minority: number[] | null,
    spec: MatchSpec,
    seat: number | null,
  ): void {
    const { origin } = this;
    const restored = typeof origin !== "string" && origin.claim.turn === turn ? origin.claim : null;
    const remembered = this.hashes.findLast((kept) => kept.turn === turn);
    // A `diverged` event may arrive after the hash has been forgotten. The event includes this
    // seat's own report, which came from this game if it played that turn live.
    const reported = votes.find((vote) => vote.seat === seat && turn >= this.goal);
    const own = (restored ?? remembered ?? reported)?.hash;
    const bySeat = new Map<number, SeatHash[]>();
    const votesOf = (voter: number) => bySeat.get(voter) ?? [];
    for (const vote of votes) bySeat.set(vote.seat, [...votesOf(vote.seat), vote]);
    const seats = [...bySeat.keys()];
    // A seat that has given two hashes counts once, and backs neither.
    const backers = (hash: bigint) =>
      seats.filter((voter) => votesOf(voter).every((vote) => vote.hash === hash));
    const hasMajority = (hash: bigint) => {
      const count = backers(hash).length;
      return count >= 2 && 2 * count > seats.length;
    };
    if (own === undefined) return;
    const isOutnumbered = !hasMajority(own) && votes.some(({ hash }) => hasMajority(hash));
    const dispute = {
      turn,
      against: seats.length - backers(own).length,
      reporters: seats,
      isTold: this.dispute?.turn === turn && this.dispute.isTold,
    };
    const isLost = this.isLost(dispute, spec);
    // The room names a minority only once a majority of the seats in play is against it.
    const isUndecided =
      (minority ? minority.length === 0 : !isLost) &&
      votes.some(({ hash }) => hash !== votes[0]!.hash);
    const isOutvoted = isOutnumbered && !isUndecided;
    const isOpen = isUndecided && !isLost && !hasMajority(own) && !restored;
    if (!(isOutvoted || (isOpen && isOutnumbered))) this.upheld = turn;
    if (isOpen) {
      this.dispute = dispute;
      return;
    }
    if (this.dispute?.turn === turn) this.dispute = null;
    if (hasMajority(own)) this.oldDesyncs = this.oldDesyncs.filter((it) => it.turn !== turn);
    if (hasMajority(own) || votes.every(({ hash }) => hash === own)) return;
    // A rival cannot take a player's own snapshot from it by changing its word.
    const stands =
      backers(own).some((backer) => backer === seat) &&
      seats.every((voter) => votesOf(voter).some((vote) => vote.hash === own));
    const discreditsSnapshot = isOutvoted || (restored !== null && !stands);
    const isListed =
      seat === null ||
      (!!minority?.includes(seat) && votesOf(seat).some(({ hash }) => hash === own));
    // If one turn has several `diverged` events, one with a majority is the most informative.
    if (discreditsSnapshot || !this.desync) {
      this.desync = { turn, discreditsSnapshot, isOutvoted: isOutvoted && isListed };
    }
  }
}

function everySeat(spec: MatchSpec): number[] {
  return [...Array(spec.seats).keys()];
}
