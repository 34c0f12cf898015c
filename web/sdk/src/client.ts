// The side of a client that faces the game: duties out; inputs, hashes and wishes in.

import { dialDefault, type Dial } from "./connection.js";
import type { EdgeAddress } from "./messages.js";
import { SendError, type Notice } from "./notice.js";
import { claimOf } from "./packing.js";
import type { Duty } from "./playback.js";
import { checkU64 } from "./postcard.js";
import { Session } from "./session.js";
import { periodMs, type MatchSpec } from "./spec.js";

/** All that a client needs in order to join, as the matchmaker got it from the HTTP API. */
export interface Pass {
  match_id: string;
  /** `null` for a spectator. */
  seat: number | null;
  ticket: string;
  edges: EdgeAddress[];
}

export interface Options {
  /** Whether to hold turns back a little on a rough link, to play them evenly. Default: true. */
  jitterBuffer?: boolean;
  /** Play the whole log, and ask for no snapshot. Default: false. */
  fromSeed?: boolean;
  /** Opens a WebSocket. In Node, this is where to trust a private certificate authority. */
  dial?: Dial;
}

/** Figures for a game's network display. */
export interface Stats {
  roundTripMs: number;
  /** How far the time between turns strays from the period, on average. */
  jitterMs: number;
  reconnects: number;
  turnsWaiting: number;
  inputsWaiting: number;
  /** The seats that are away or far behind, as of the last turn played. */
  lagging: number[];
}

/** A report waits this long for an input to ride on, and is still prompt: in by the tenth turn. */
const RIDE_TURNS = 7;
const RIDE_MS_MAX = 700;
/** Hashes of turns further than this before the join are history, and are not reported. */
const RECENT_TURNS = 40;

/**
 * One seat in a match, or one view of it. It connects, fails over and resends by itself, and never
 * calls the game: the game's loop takes duties from it. Hashes are unsigned 64-bit `bigint`s.
 */
export class Client {
  private readonly session: Session;

  constructor(pass: Pass, options: Options = {}) {
    const { jitterBuffer = true, fromSeed = false, dial = dialDefault } = options;
    this.session = new Session(pass.seat ?? null, { jitterBuffer, fromSeed, dial });
    this.renew(pass);
  }

  /** Call it until it gives `null`, once a frame. A game that is behind may stop early. */
  nextDuty(): Duty | null {
    const { session } = this;
    if (session.stage === "ended") return null;
    const { desync } = this.playback;
    this.playback.desync = null;
    if (desync && !(desync.isOutvoted && session.distrustSnapshot())) {
      session.notify({ kind: "out_of_sync", turn: desync.turn });
    }
    const { playback } = this;
    if (!session.caughtUp && playback.isBetweenTurns && playback.played >= playback.goal) {
      session.caughtUp = true;
      session.notify({ kind: "caught_up" });
      session.outbox.wish({ kind: "ready" });
      session.flush();
    }
    if (session.stage === "complete" && playback.isEmpty) {
      session.stop("ended");
      session.notify({ kind: "ended" });
    }
    return session.spec && playback.next(performance.now(), session.spec, session.seat);
  }

  /** The oldest are dropped if thousands go unread. */
  nextNotice(): Notice | null {
    return this.session.notices.shift() ?? null;
  }

  /** The answer to `restore`: the hash of the loaded world, or `null` if it did not load. */
  restored(hash: bigint | null): void {
    const { origin } = this.playback;
    if (typeof origin === "string" || origin.loaded) return;
    if (hash !== origin.claim.hash) return void this.session.distrustSnapshot();
    origin.loaded = true;
    this.playback.remember(origin.claim.turn, hash);
  }

  /** The answer to `hash`. */
  report(turn: number, hash: bigint): void {
    checkU64(hash);
    const { session, playback, spec } = this;
    playback.remember(turn, hash);
    const awaited = playback.ending === turn;
    if (!spec || this.seat === null || (!awaited && turn + RECENT_TURNS < playback.goal)) return;
    const ride = awaited ? 0 : Math.min(RIDE_TURNS * periodMs(spec), RIDE_MS_MAX);
    session.outbox.pushReport({ kind: "report", turn, hash }, performance.now() + ride);
    session.flush();
  }

  /** The answer to `save`. The client keeps `state` in case the room asks for it: leave it be. */
  save(turn: number, hash: bigint, state: Uint8Array): void {
    checkU64(hash);
    const { session, spec } = this;
    if (!spec || this.seat === null) return;
    if (state.length > spec.snapshotBytesMax) {
      session.notify({ kind: "state_too_large", turn });
      return this.report(turn, hash);
    }
    this.playback.remember(turn, hash);
    session.uploads.keep(turn, state, spec);
    session.outbox.pushReport({ kind: "vouch", claim: claimOf(turn, hash, state) }, 0);
    session.flush();
  }

  /**
   * Queues an input and returns its number, or throws a `SendError`. It lands in one turn at most,
   * after all earlier ones, whatever fails.
   */
  send(payload: Uint8Array): number {
    const { session } = this;
    if (this.seat === null) throw new SendError("spectator");
    if (!this.canSend) throw new SendError(this.spec || this.isOver ? "over" : "not_joined");
    const seq = session.outbox.pushInput(payload);
    session.flush();
    return seq;
  }

  /** Asks for a pause, or for its end. It takes the other players' agreement. */
  wantPause(pause: boolean): void {
    this.session.outbox.wish({ kind: "want_pause", pause });
    this.session.flush();
  }

  /** Says that the game is over. The match ends when the other players say so too. */
  finish(): void {
    this.session.outbox.wish({ kind: "finish" });
    this.session.flush();
  }

  /** Gives up the seat for good, or stops watching. The notice `ended` says when that is done. */
  leave(): void {
    const { session } = this;
    session.outbox.wish({ kind: "leave" });
    if (this.seat === null && session.stage === "receiving") session.stop("complete");
    session.flush();
  }

  /** Hangs up at once and keeps the seat: a new `Client` with the same pass rejoins. */
  close(): void {
    this.session.stop("ended");
  }

  /** Takes a fresh pass for the same seat or view. A client that has failed tries again. */
  renew(pass: Pass): void {
    this.session.renew(pass.ticket, pass.edges);
  }

  /** `null` until the match has been joined. */
  get spec(): MatchSpec | null {
    return this.session.spec;
  }

  get seat(): number | null {
    return this.session.seat;
  }

  /** The number of the next turn to play. */
  get playedTurns(): number {
    return this.playback.played;
  }

  /** How many turns the match is known to have, less a spectator's delay. */
  get head(): number {
    return Math.max(this.session.head, this.session.stream.received);
  }

  /** The node that it is connected to. */
  get edge(): number | null {
    return this.session.route.current?.node ?? null;
  }

  /** Whether this is a player in a match that still takes inputs, connected just now or not. */
  get canSend(): boolean {
    const { seat, spec, stage, outbox } = this.session;
    return seat !== null && spec !== null && stage === "receiving" && !outbox.isLeaving;
  }

  /**
   * The hash that the game gave for the turn that held `ending`, once it has played that turn.
   * This is the hash that the server records in `final_hashes`. A few more turns follow it, so
   * the hash of the world after the last turn is a different one in any game with a clock.
   */
  get finalHash(): bigint | null {
    return this.playback.finalHash;
  }

  /** Why a connection last failed: the place to look when a client never gets in. */
  get lastError(): Error | null {
    return this.session.route.lastError;
  }

  /** Whether it has ended or failed. */
  get isOver(): boolean {
    return this.session.stage === "ended" || this.session.stage === "failed";
  }

  stats(): Stats {
    const { route, jitter, welcomes, outbox } = this.session;
    return {
      roundTripMs: route.current?.roundTripMs ?? 0,
      jitterMs: jitter.meanMs,
      reconnects: Math.max(welcomes - 1, 0),
      turnsWaiting: this.playback.turnsWaiting,
      inputsWaiting: outbox.inputsWaiting,
      lagging: this.playback.lagging,
    };
  }

  private get playback() {
    return this.session.stream.playback;
  }
}
