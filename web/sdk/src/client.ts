// The half of the SDK that faces the game. The game takes requests and notices from it, and gives
// it inputs and hashes. `session.ts` is the half that faces the network.

import { shownBy } from "./build.js";
import type { Fetch } from "./caches.js";
import { dialDefault, type Dial } from "./connection.js";
import { OUTCOME_BYTES_MAX } from "./limits.js";
import type { EdgeAddress } from "./messages.js";
import { SendError, type Notice } from "./notice.js";
import { claimOf } from "./packing.js";
import type { Parts } from "./parts.js";
import type { Request } from "./playback.js";
import { checkU64 } from "./postcard.js";
import { Session } from "./session.js";
import { SignalError, type Signal } from "./signals.js";
import type { SeatStats } from "./smoothness.js";
import { periodMs, type MatchSpec } from "./spec.js";
import { Viewer } from "./viewer.js";

/** The date of a decision that answers no turn, as when a player leaves while the game is loading. */
const NO_DATE = 2 ** 32 - 1;

/** Everything that a client needs in order to join. The matchmaker gets it from the HTTP API. */
export interface Pass {
  /** The match's id, in hexadecimal. */
  match_id: string;
  /** The seat that this pass admits to, or `null` for a spectator. */
  seat: number | null;
  /** How many players had the seat before this one, if the server has said. */
  occupancy?: number;
  /** The signed credential that an edge checks. */
  ticket: string;
  /** The servers to connect to, in the order in which to try them. */
  edges: EdgeAddress[];
  /** In a pass for a broadcast, which lists no edges, the URLs of the caches to try. */
  caches?: string[];
}

/** Settings for a `Client`. Every one has a default. */
export interface Options {
  /**
   * The name of this build of the game. If the match names a build, a game of another or of none
   * fails at once with `other_build`.
   */
  build?: string | undefined;
  /**
   * Whether to delay turns slightly on a jittery connection, so that they are played at an even
   * pace. The default is true.
   */
  jitterBuffer?: boolean;
  /**
   * Whether to play every turn from the start instead of loading a snapshot. The default is false.
   */
  // It gives the game every turn, and trusts no other player's snapshot. Off by default, since a
  // late joiner must then play the whole match so far; neither the gain nor that cost was measured.
  // Turn it on for a recorder, or in a game that cannot load snapshots. journal/snapshots.md has
  // what a join from a snapshot takes.
  fromSeed?: boolean;
  /**
   * Whether to keep a second, idle connection to another machine, so that a failover goes
   * unnoticed. Without it a failover takes about a second, and the client never returns to its
   * first edge. The default is true.
   */
  standby?: boolean;
  /**
   * Whether to load the majority's snapshot once it has outvoted this game's hash, and play on from
   * that. The default is true, but a client that plays `fromSeed` never does.
   */
  resync?: boolean;
  /**
   * The function that opens a WebSocket. In Node, give your own to trust a private certificate
   * authority.
   */
  dial?: Dial;
  /** The same for the files of a broadcast. The default is the global `fetch`. */
  fetch?: Fetch;
}

/** Measurements for a game's network display. */
export interface Stats {
  /** The round-trip time to the edge, as measured when the connection was made. */
  roundTripMs: number;
  /** The mean difference between the turn period and the actual gap between two turns. */
  jitterMs: number;
  /** Whether the client has a standby connection, to use if a turn is late. */
  hasStandby: boolean;
  /** How many times the client has connected again since it first joined. */
  reconnects: number;
  /** How many turns have arrived that the game has not played yet. */
  turnsWaiting: number;
  /** How many inputs have been queued and have not come back in a turn yet. */
  inputsWaiting: number;
  /** The seats that are away or far behind, as of the last turn played. */
  lagging: number[];
}

/**
 * A hash report waits this many turns for an input, so that the two can share a packet. The room
 * still counts it as on time, which it does until the tenth turn.
 */
const PIGGYBACK_TURNS = 7;
const PIGGYBACK_MS_MAX = 700;
/**
 * Hashes are not reported for turns more than this many before the join, since the room has already
 * compared them.
 */
const RECENT_TURNS = 40;

/**
 * A player's or a spectator's connection to one match.
 *
 * It connects, fails over and resends by itself. It never calls the game: the game's loop takes
 * requests from it with `nextRequest`. Hashes are unsigned 64-bit `bigint`s.
 */
export class Client {
  private readonly session: Session;
  /** The match and the seat that the first pass named. */
  private readonly passFor: { matchId: string; seat: number | null };

  /** Starts joining the match. The notice `connected` says when that has worked. */
  constructor(pass: Pass, options: Options = {}) {
    const {
      jitterBuffer = true,
      fromSeed = false,
      standby = true,
      resync = true,
      dial = dialDefault,
    } = options;
    this.passFor = { matchId: pass.match_id, seat: pass.seat ?? null };
    this.session = new Session(this.passFor.seat, {
      jitterBuffer,
      fromSeed,
      standby,
      resync,
      dial,
      build: options.build,
    });
    if (pass.caches?.length) {
      const get = options.fetch ?? fetch;
      this.session.viewer = new Viewer(this.session, pass.match_id, jitterBuffer, get);
    }
    this.renew(pass);
  }

  /**
   * Returns the next thing that the game must do, or `null` if there is nothing to do yet.
   *
   * Once a frame, call this until it returns `null`, and carry out each request before asking for
   * the next. A game that is catching up may stop early in order to draw.
   */
  nextRequest(): Request | null {
    const { session } = this;
    if (session.stage === "ended") return null;
    session.keepInSync();
    const { playback } = this;
    if (!session.caughtUp && playback.isBetweenTurns && playback.played >= playback.goal) {
      session.caughtUp = true;
      session.notify({ kind: "caught_up" });
      session.outbox.setIntent({ kind: "ready" });
      session.flush();
    }
    if (session.stage === "complete" && playback.isEmpty) session.conclude();
    return session.spec && playback.next(performance.now(), session.spec, session.seat);
  }

  /** Returns the oldest unread notice. If thousands go unread, the oldest are dropped. */
  nextNotice(): Notice | null {
    return this.session.notices.shift() ?? null;
  }

  /**
   * Answers a `restore` request with the loaded world's hash, or with `null` if it did not load.
   */
  restored(hash: bigint | null): void {
    const { origin } = this.playback;
    if (typeof origin === "string" || origin.loaded || this.session.stage === "ended") return;
    if (hash !== origin.claim.hash) return this.session.reject(origin.claim.turn);
    origin.loaded = true;
    this.playback.remember(origin.claim.turn, hash);
  }

  /** Answers a `hash` request with the world's hash after `turn`. */
  report(turn: number, hash: bigint): void {
    checkU64(hash);
    const { session, playback, spec } = this;
    playback.remember(turn, hash);
    const awaited = playback.ending === turn;
    if (!spec || this.seat === null || (!awaited && turn + RECENT_TURNS < playback.goal)) return;
    // After a reload one report is left out. The room then flags anew a world that goes wrong again at once.
    if (!awaited && turn < session.resync.spokenBelow + spec.hashEveryTurns) return;
    const delay = awaited ? 0 : Math.min(PIGGYBACK_TURNS * periodMs(spec), PIGGYBACK_MS_MAX);
    session.outbox.pushReport({ kind: "report", turn, hash }, performance.now() + delay);
    session.flush();
  }

  /**
   * Adds named hashes for the parts of the world that has this `hash`, beside a `report` or a `save`.
   * This is optional. They are sent only after a divergence, and the HTTP API then names the first
   * that differs. It throws unless there are at most 200, with different names of 1 to 64 bytes.
   */
  reportParts(turn: number, hash: bigint, parts: Parts): void {
    checkU64(hash);
    const { spec } = this.session;
    if (spec && this.seat !== null) this.session.parts.keep(turn, hash, parts, spec.turnHz);
  }

  /**
   * Answers a `save` request with the world's hash and bytes. The client keeps a copy of `state`,
   * in case the room asks for it.
   */
  save(turn: number, hash: bigint, state: Uint8Array): void {
    checkU64(hash);
    const { session, spec } = this;
    if (!spec || this.seat === null) return;
    if (turn < session.resync.spokenBelow) return this.report(turn, hash);
    if (state.length > spec.snapshotBytesMax) {
      session.notify({ kind: "state_too_large", turn });
      return this.report(turn, hash);
    }
    this.playback.remember(turn, hash);
    session.uploads.keep(turn, new Uint8Array(state), spec);
    session.outbox.pushReport({ kind: "vouch", claim: claimOf(turn, hash, state) }, 0);
    session.flush();
  }

  /**
   * Queues an input and returns its sequence number, or throws a `SendError`. Whatever fails, the
   * input appears in at most one turn, and after all of this client's earlier inputs.
   */
  send(payload: Uint8Array): number {
    const { session } = this;
    if (this.seat === null) throw new SendError("spectator");
    if (session.hasNoSay || session.outbox.isLeaving) throw new SendError("over");
    if (!session.hasJoined) throw new SendError("not_joined");
    const seq = session.outbox.pushInput(payload);
    session.flush();
    return seq;
  }

  /**
   * Sends up to 256 bytes to the players who now hold these seats, even in a pause or before the
   * start, or throws a `SignalError`. A signal is in no turn and may be lost, so it must not change
   * the game's world.
   */
  signal(seats: Iterable<number>, payload: Uint8Array): void {
    const { hasNoSay, route, signals } = this.session;
    if (this.seat === null) throw new SignalError("spectator");
    if (hasNoSay) throw new SignalError("over");
    if (!route.current) throw new SignalError("not_connected");
    const to = [...new Set(seats)];
    signals.admit(performance.now(), to, payload);
    route.current.connection.send({ kind: "signal", to, payload });
  }

  /** Returns the oldest unread signal. If a thousand go unread, the oldest are dropped. */
  nextSignal(): Signal | null {
    return this.session.signals.unread.shift() ?? null;
  }

  /** Votes to pause the match, or to resume it. The other players must agree. */
  wantPause(pause: boolean): void {
    this.session.outbox.setIntent({ kind: "want_pause", pause });
    this.session.flush();
  }

  /** Says that the game is over. The match ends when the other players say so too. */
  finish(): void {
    this.session.outbox.setIntent({ kind: "finish" });
    this.session.flush();
  }

  /**
   * Says that the whole game is decided, and how, or throws a `SendError`. The match's result shows
   * `outcome`, which may be 1,024 bytes long, and whether the other players gave the same bytes. Only
   * the first one counts.
   *
   * Once enough players have called this, the match ends after its `finish_timeout_s`. If it goes
   * on, a loser is holding it open, and `leave` ends that.
   */
  finishWith(outcome: Uint8Array): void {
    if (this.seat === null) throw new SendError("spectator");
    if (outcome.length > OUTCOME_BYTES_MAX) throw new SendError("too_large");
    const { hasNoSay, outbox } = this.session;
    // A first outcome would come behind the `leave`. A game may repeat one on every frame.
    if (hasNoSay || (outbox.isLeaving && !outbox.hasOutcome)) throw new SendError("over");
    // The outcome may come from a world that has been given up, or with none from another client.
    const played = Math.max(this.playedTurns, this.session.playedBefore);
    outbox.setIntent({ kind: "outcome", outcome: Uint8Array.from(outcome) }, played || NO_DATE);
    this.finish();
  }

  /**
   * Gives up the seat for good, or stops watching. The notice `ended` says when that is done, or
   * `leave_refused` that the player's rivals have come back meanwhile.
   */
  leave(): void {
    const { session } = this;
    this.playback.stopPacing();
    session.outbox.setIntent({ kind: "want_departure" });
    // A game that is catching up is not answering the turns that it plays.
    session.outbox.setIntent({ kind: "leave" }, session.caughtUp ? this.playedTurns : NO_DATE);
    session.completeIfLeft();
    session.flush();
  }

  /** Disconnects at once but keeps the seat, so a new `Client` with the same pass can rejoin. */
  close(): void {
    this.session.stop("ended");
  }

  /**
   * Switches to a new pass for the same seat or spectator. A client that has failed tries again, and
   * takes its seat back if another game had taken it. It throws if the pass is for another match or seat.
   * A pass of a later assignment takes back the inputs that are in no turn, and any outcome, `finish`, `leave` or vote to pause.
   */
  renew(pass: Pass): void {
    if (pass.match_id !== this.passFor.matchId || (pass.seat ?? null) !== this.passFor.seat) {
      throw new Error("the pass is for another match or seat; make a new client for it");
    }
    if (!pass.caches?.length !== !this.session.viewer) {
      throw new Error("only one of the two passes is for a broadcast; make a new client");
    }
    const ticket = shownBy(this.session.settings.build, pass.ticket);
    this.session.viewer?.renew(ticket, pass.caches ?? []);
    this.session.renew(ticket, pass.edges, pass.occupancy ?? null);
  }

  /** The match's settings, or `null` until the match has been joined. */
  get spec(): MatchSpec | null {
    return this.session.spec && { ...this.session.spec };
  }

  /** This client's seat, or `null` for a spectator. */
  get seat(): number | null {
    return this.session.seat;
  }

  /** The number of the next turn to play. */
  get playedTurns(): number {
    return (this.session.resync.kept ?? this.session).stream.playback.played;
  }

  /** How many turns the match is known to have. For a spectator, the delayed turns do not count. */
  get head(): number {
    return Math.max(this.session.head, this.session.stream.received);
  }

  /** The id of the node that the client is connected to, or `null` between connections. */
  get edge(): number | null {
    return this.session.route.current?.node ?? null;
  }

  /**
   * Whether this is a player in a match that still takes inputs. It stays true during a failover.
   */
  get canSend(): boolean {
    const { seat, hasJoined, hasNoSay, outbox } = this.session;
    return seat !== null && hasJoined && !hasNoSay && !outbox.isLeaving;
  }

  /**
   * The game's hash after the turn that held `ending`, or `null` until that turn has been played.
   *
   * This is the hash that the server records in `final_hashes`. A few more turns follow that one,
   * so in a game with a clock the world's hash after the very last turn is different.
   */
  get finalHash(): bigint | null {
    return this.session.resync.finalHash ?? this.playback.finalHash;
  }

  /** Why a connection last failed. Look here when a client never manages to join. */
  get lastError(): Error | null {
    return (this.session.viewer?.caches ?? this.session.route).lastError;
  }

  /** Whether the client has ended or failed. */
  get isOver(): boolean {
    return this.session.stage === "ended" || this.session.stage === "failed";
  }

  /** Returns the current measurements of the connection and the queues. */
  stats(): Stats {
    const { route, standby, jitter, welcomes, outbox } = this.session;
    return {
      roundTripMs: route.current?.roundTripMs ?? 0,
      jitterMs: jitter.meanMs,
      hasStandby: standby.ready !== null,
      reconnects: Math.max(welcomes - 1, 0),
      turnsWaiting: this.playback.turnsWaiting,
      inputsWaiting: outbox.inputsWaiting,
      lagging: [...this.playback.lagging],
    };
  }

  /** The ping and lag of a seat, this client's own included. A spectator is told of none. */
  seatStats(seat: number): SeatStats {
    const { smoothness, spec } = this.session;
    const { roundTripMs = 0, lagTurns = 0 } = smoothness.pings[seat] ?? {};
    return { pingMs: roundTripMs || null, lagMs: spec ? lagTurns * periodMs(spec) : 0 };
  }

  /** @internal Has `advance` called in a hidden page, whenever the client is not over. */
  advanceWhileHidden(advance: () => void): void {
    this.session.advanceWhileHidden(advance);
  }

  /** @internal Whether the next request is to play the turn that holds `ending`. */
  get isEndingNext(): boolean {
    return this.playback.isEndingNext;
  }

  private get playback() {
    return this.session.stream.playback;
  }
}
