// What a game calls. Every rule is in the Rust SDK's `Session`, which runs here as WebAssembly.

import type { MatchSpec, Pass, Request, SeatStats, Settings } from "../core/client-types.js";
import type { Guess, PredictionStats, SessionStats, Signal } from "../core/client-types.js";
import { initSync, packed, Session } from "../core/client.js";
import { misfit } from "./build.js";
import { checkU64, load, refusing } from "./load.js";
import { Network } from "./network.js";
import { Failure, SendError, SignalError, type Notice } from "./notice.js";
import type { Dial, Fetch } from "./socket.js";

const SEATS_MAX = 250;

export const isSeat = (seat: number): boolean =>
  Number.isInteger(seat) && seat >= 0 && seat < SEATS_MAX;

/** The name and the hash of each part of a world, as in a `Map` or from `Object.entries`. */
export type Parts = Iterable<readonly [name: string, hash: bigint]>;

/** Settings for a `Client`. Every one has a default. */
export interface Options extends Settings {
  /**
   * The function that opens a WebSocket. In Node, give your own to trust a private certificate
   * authority.
   */
  dial?: Dial;
  /** The same for the files of a broadcast. The default is the global `fetch`. */
  fetch?: Fetch;
  /**
   * Whether to use WebTransport beside the WebSocket, where the browser and the server have it. A lost
   * packet then holds up no turn. The default is true.
   */
  webTransport?: boolean;
}

/** A worse network than the real one, for trying a game out. Each number is 0 unless it is given. */
export interface Conditions {
  /** What is added to every round trip, half of it in each direction. */
  roundTripMs?: number;
  /** The most that is added to that at random. */
  jitterMs?: number;
  /** How many of a hundred packets are lost. A lost one comes a round trip late, and holds up those behind it. */
  lossPercent?: number;
}

/** Measurements for a game's network display. */
export interface Stats extends SessionStats {
  /** Whether the connection to the edge has an open WebTransport session. */
  hasWebTransport: boolean;
}

/**
 * A player's or a spectator's connection to one match.
 *
 * It connects, fails over and resends by itself. It never calls the game: the game's loop takes
 * requests from it with `nextRequest`. Hashes are unsigned 64-bit `bigint`s.
 */
export class Client {
  private readonly session: Session;
  private readonly network: Network;
  private readonly build: string | undefined;
  private pass: Pass;

  /** Starts joining the match. The notice `connected` says when that has worked. */
  constructor(pass: Pass, options: Options = {}) {
    load(initSync, packed);
    this.session = new Session(performance.now(), pass, options, Math.random() * 2 ** 32);
    const webTransport = (options.webTransport ?? true) && typeof WebTransport !== "undefined";
    this.network = new Network(this.session, webTransport, options.dial, options.fetch);
    [this.pass, this.build] = [pass, options.build];
    this.network.call(() => {});
  }

  /**
   * Returns the next thing that the game must do, or `null` if there is nothing to do yet.
   *
   * Once a frame, call this until it returns `null`, and carry out each request before asking for
   * the next. A game that is catching up may stop early in order to draw.
   */
  nextRequest(): Request | null {
    return this.network.call((now) => this.session.nextRequest(now)) ?? null;
  }

  /**
   * Returns the next thing that a predicting game must do to its shown world, or `null`. The first call
   * turns prediction on. A `PredictingRunner` does this for you.
   *
   * Once a frame, after the requests and that frame's inputs, call this until it returns `null`.
   */
  nextGuess(): Guess | null {
    return this.session.nextGuess(performance.now()) ?? null;
  }

  /** Returns the current measurements of prediction. */
  predictionStats(): PredictionStats {
    return this.session.predictionStats();
  }

  /** Returns the oldest unread notice. If thousands go unread, the oldest are dropped. */
  nextNotice(): Notice | null {
    const news = this.session.nextNotice();
    if (news?.kind !== "failed") return news ?? null;
    const message = news.why === "other_build" ? misfit(this.build, this.pass) : undefined;
    return { kind: "failed", failure: new Failure(news.why, news.turns, message) };
  }

  /**
   * Answers a `restore` request with the loaded world's hash, or with `null` if it did not load.
   */
  restored(hash: bigint | null): void {
    // No snapshot has a hash that is not of 64 bits.
    const loaded = typeof hash === "bigint" && BigInt.asUintN(64, hash) === hash ? hash : null;
    this.network.call((now) => this.session.restored(now, loaded));
  }

  /** Answers a `hash` request with the world's hash after `turn`. */
  report(turn: number, hash: bigint): void {
    this.network.call((now) => this.session.report(now, turn, checkU64(hash)));
  }

  /**
   * Adds named hashes for the parts of the world that has this `hash`, beside a `report` or a `save`.
   * This is optional. They are sent only after a divergence, and the HTTP API then names the first
   * that differs. It throws unless there are at most 200, with different names of 1 to 64 bytes.
   */
  reportParts(turn: number, hash: bigint, parts: Parts): void {
    const given = [...parts];
    const names = given.map((part) => part[0]);
    const hashes = BigUint64Array.from(given, (part) => checkU64(part[1]));
    this.session.reportParts(turn, checkU64(hash), names, hashes);
  }

  /**
   * Answers a `save` request with the world's hash and bytes. The client keeps a copy of `state`,
   * in case the room asks for it.
   */
  save(turn: number, hash: bigint, state: Uint8Array): void {
    // A promise or a string would be copied as no bytes, and the seat would vouch for those.
    if (state?.BYTES_PER_ELEMENT !== 1 && !Array.isArray(state))
      throw new TypeError("the state is not a Uint8Array");
    const copy = new Uint8Array(state);
    this.network.call((now) => this.session.save(now, turn, checkU64(hash), copy));
  }

  /**
   * Queues an input and returns its sequence number, or throws a `SendError`. Whatever fails, the
   * input appears in at most one turn, and after all of this client's earlier inputs.
   */
  send(payload: Uint8Array): number {
    return refusing(SendError, () => this.network.call((now) => this.session.send(now, payload)));
  }

  /**
   * Sends up to 256 bytes to the players who now hold these seats, even in a pause or before the
   * start, or throws a `SignalError`. A signal is in no turn and may be lost, so it must not change
   * the game's world.
   */
  signal(seats: Iterable<number>, payload: Uint8Array): void {
    const to = [...seats];
    if (!to.every(isSeat)) throw new SignalError("bad_seat");
    refusing(SignalError, () =>
      this.network.call((now) => this.session.signal(now, Uint8Array.from(to), payload)),
    );
  }

  /** Returns the oldest unread signal. If a thousand go unread, the oldest are dropped. */
  nextSignal(): Signal | null {
    return this.session.nextSignal() ?? null;
  }

  /** Votes to pause the match, or to resume it. The other players must agree. */
  wantPause(pause: boolean): void {
    this.network.call((now) => this.session.wantPause(now, pause));
  }

  /** Says that the game is over. The match ends when the other players say so too. */
  finish(): void {
    this.network.call((now) => this.session.finish(now));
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
    refusing(SendError, () => this.network.call((now) => this.session.finishWith(now, outcome)));
  }

  /**
   * Gives up the seat for good, or stops watching. The notice `ended` says when that is done, or
   * `leave_refused` that the player's rivals have come back meanwhile.
   */
  leave(): void {
    this.network.call((now) => this.session.leave(now));
  }

  /** Disconnects at once but keeps the seat, so a new `Client` with the same pass can rejoin. */
  close(): void {
    this.network.call(() => this.session.close());
  }

  /**
   * Switches to a new pass for the same seat or spectator. A client that has failed tries again, and
   * takes its seat back if another game had taken it. It throws if the pass is for another match or seat.
   * A pass of a later assignment takes back the inputs that are in no turn, and any outcome, `finish`, `leave` or vote to pause.
   */
  renew(pass: Pass): void {
    this.network.call((now) => this.session.renew(now, pass));
    this.pass = pass;
  }

  /**
   * Imitates a worse network from now on, for trying a game out. The client connects again, as it would on
   * another network. `{}` ends the imitation. It throws unless each number is a whole one, from 0 up.
   */
  imitate({ roundTripMs = 0, jitterMs = 0, lossPercent = 0 }: Conditions): void {
    if ([roundTripMs, jitterMs, lossPercent].some((it) => it >>> 0 !== it) || lossPercent > 100)
      throw new RangeError("the conditions must be whole numbers from 0, and the loss at most 100");
    this.network.tickOften();
    this.network.call((now) => this.session.imitate(now, roundTripMs, jitterMs, lossPercent));
  }

  /** The match's settings, or `null` until the match has been joined. */
  get spec(): MatchSpec | null {
    return this.session.spec ?? null;
  }

  /** This client's seat, or `null` for a spectator. */
  get seat(): number | null {
    return this.session.seat ?? null;
  }

  /** The number of the next turn to play. */
  get playedTurns(): number {
    return this.session.playedTurns;
  }

  /** How many turns the match is known to have. For a spectator, the delayed turns do not count. */
  get head(): number {
    return this.session.head;
  }

  /** The id of the node that the client is connected to, or `null` between connections. */
  get edge(): number | null {
    return this.session.edge ?? null;
  }

  /**
   * Whether this is a player in a match that still takes inputs. It stays true during a failover.
   */
  get canSend(): boolean {
    return this.session.canSend;
  }

  /**
   * The game's hash after the turn that held `ending`, or `null` until that turn has been played.
   *
   * This is the hash that the server records in `final_hashes`. A few more turns follow that one,
   * so in a game with a clock the world's hash after the very last turn is different.
   */
  get finalHash(): bigint | null {
    return this.session.finalHash ?? null;
  }

  /** Why a connection last failed. Look here when a client never manages to join. */
  get lastError(): Error | null {
    return this.network.lastError;
  }

  /** Whether the client has ended or failed. */
  get isOver(): boolean {
    return this.session.isOver;
  }

  /** Returns the current measurements of the connection and the queues. */
  stats(): Stats {
    return { ...this.session.stats(), hasWebTransport: this.network.hasWebTransport };
  }

  /** The ping and lag of a seat, this client's own included. A spectator is told of none. */
  seatStats(seat: number): SeatStats {
    return this.session.seatStats(isSeat(seat) ? seat : SEATS_MAX);
  }

  /** @internal Has `advance` called in a hidden page, whenever the client is not over. */
  advanceWhileHidden(advance: () => void): void {
    this.network.advanceWhileHidden(advance);
  }

  /** @internal Whether the next request is to play the turn that holds `ending`. */
  get isEndingNext(): boolean {
    return this.session.isEndingNext;
  }
}
