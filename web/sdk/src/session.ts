// The half of the SDK that faces the network. It keeps a connection to an edge and handles the
// edge's messages. `client.ts` is the half that faces the game.

import { buildOf, misfit } from "./build.js";
import type { Dial } from "./connection.js";
import { Hedge } from "./hedge.js";
import { whileHidden, whileHiddenAndKept } from "./hidden.js";
import { Jitter } from "./jitter.js";
import type { ClientMessage, EdgeAddress, ServerMessage, Start, Welcome } from "./messages.js";
import { versionFor } from "./messages.js";
import { Failure, type Notice } from "./notice.js";
import { Outbox } from "./outbox.js";
import { ReportedParts } from "./parts.js";
import { Malformed } from "./postcard.js";
import { Resync } from "./resync.js";
import { PROBE_TOKEN, Route, type EdgeConnection } from "./route.js";
import { Signals } from "./signals.js";
import { Smoothness } from "./smoothness.js";
import { periodMs, type MatchSpec } from "./spec.js";
import { Standby } from "./standby.js";
import { Stream } from "./stream.js";
import { parseTurn, type Turn } from "./turn.js";
import { CHUNK_TOKEN, Uploads } from "./uploads.js";
import type { Viewer } from "./viewer.js";

/** How the detail of a `bye` begins if the next turn is on no disk, so that no edge can help. */
const TURNS_LOST = "turns lost:";

/** How the detail of an `ended` begins if the match was cut off, with the turns that were kept. */
const CUT_OFF = /^cut off: (\d+)/;

/** How the detail of a `bye` begins if a game that was started later has the seat. */
const SUPERSEDED = "superseded:";

/** How the detail of a `bye` begins if the match has come to need version 2. */
const NEEDS_VERSION_2 = "needs version 2:";

const TICK_MS = 20;
/**
 * A tick that is this late is skipped. The page was busy, so messages are probably waiting too, and
 * they must be read before the route mistakes the delay for a dead edge.
 */
const TICK_MS_LATE = 100;
/**
 * An idle player sends a ping this often. An edge disconnects a player after three times as long.
 */
const PING_AFTER_MS = 5000;
/**
 * A client that has hung up for want of room comes back this often, so that an ended match waits for it.
 */
const REST_MS = 5000;
const NOTICES_MAX = 4096;
/**
 * How many connections in a row may send a turn that breaks the hash chain. One edge may be faulty,
 * but if this many agree, the client's own history is wrong.
 */
const CHAIN_BREAKS_MAX = 4;
/** After this many bad snapshots, the client plays the match from the seed instead. */
const REJECTIONS_MAX = 3;

/**
 * How much longer an edge may be silent until the stream of turns has begun. It doubles with each
 * download that is begun again, so that one of them finishes on a link that keeps stalling.
 */
const DOWNLOAD_PATIENCE_MS = 1000;
const DOWNLOAD_PATIENCE_MS_MAX = 16_000;

const TURN_NUMBER_MAX = 2 ** 32 - 1;
const FROM_SEED: Start = { kind: "turn", turn: 0 };
const FROM_NEWEST: Start = { kind: "snapshot", before: TURN_NUMBER_MAX };

export interface Settings {
  jitterBuffer: boolean;
  fromSeed: boolean;
  standby: boolean;
  resync: boolean;
  dial: Dial;
  build: string | undefined;
}

export class Session {
  /** The session's progress. In `complete`, every turn has arrived but some are still unplayed. */
  stage: "receiving" | "complete" | "ended" | "failed" = "failed";
  /** The match's settings, which arrive with the first welcome. */
  spec: MatchSpec | null = null;
  head = 0;
  welcomes = 0;
  caughtUp = false;
  stream: Stream;
  readonly notices: Notice[] = [];
  readonly outbox = new Outbox((notice) => this.notify(notice));
  readonly uploads = new Uploads();
  readonly signals = new Signals();
  readonly parts = new ReportedParts();
  readonly resync: Resync;
  readonly smoothness = new Smoothness();
  readonly jitter = new Jitter();
  readonly route: Route;
  readonly standby: Standby;
  /** What takes the place of those two, if the pass is for a broadcast. */
  viewer: Viewer | null = null;
  /** What plays the game in a hidden page, which has no frames. */
  advance: (() => void) | null = null;
  private readonly hedge = new Hedge();
  /** The highest `occupancy` that a pass has named, since the last that named none. */
  private occupancy: number | null = null;
  /** Once the seat is known to be given up, a turn after all of its inputs. */
  private departure: number | null = null;
  /** A `left` of this seat in an earlier turn may be a former occupant's. It is infinite until a new occupancy is welcomed. */
  private seatedFrom = 0;
  /** Whether the next welcome is the first of its pass or login. Another game may have had the seat before that. */
  private isJoining = true;
  /** Whether the game may queue inputs: it has been welcomed since it last had to join from outside. */
  hasJoined = false;
  private ticket = "";
  /** A player's login, which is named with each `hello` once it has one. */
  private login: number | null = null;
  /** The most turns that a world has played which was given up. */
  playedBefore = 0;
  /** If the match was cut off, how many turns were kept. The game is told once it has played all that came. */
  private cutOffAt: number | null = null;
  /** The connection whose turns are thrown away, since there was no room for some of them. */
  private skipped: EdgeConnection | null = null;
  /** Whether such a connection has reached the end of the match. */
  private hasSkippedTheEnd = false;
  private restUntil = 0;
  private rejections = 0;
  private chainBreaks = 0;
  private lastSent = 0;
  private stopTicking = () => {};
  private stopAdvancing = () => {};

  constructor(
    public seat: number | null,
    readonly settings: Settings,
  ) {
    this.stream = new Stream(settings.fromSeed ? FROM_SEED : FROM_NEWEST);
    this.resync = new Resync(settings.resync && !settings.fromSeed);
    this.route = new Route({
      hasStandby: () => this.seat !== null && this.standby.ready !== null,
      makeWayFor: (url) => this.standby.makeWayFor(url),
      dial: settings.dial,
      notify: (notice) => this.notify(notice),
      hello: () => ({
        ticket: this.ticket,
        start: this.stream.start,
        loaded: this.stream.playback.snapshotTurn,
        login: this.login,
        link: this.seat === null ? null : this.stream.link,
      }),
      message: (conn, message) => this.read(conn, message),
    });
    this.standby = new Standby({
      dial: settings.dial,
      isPlayer: seat !== null,
      ticket: () => this.ticket,
      turn: (bytes) => this.readStandbyTurn(bytes),
    });
  }

  /** Takes a ticket and edges, and starts connecting if the session is new or has failed. */
  renew(ticket: string, edges: EdgeAddress[], occupancy: number | null): void {
    if (this.occupancy === null || occupancy === null) this.occupancy = occupancy;
    if (occupancy !== null && occupancy > this.occupancy!) this.beginOccupancy(occupancy);
    if (this.seat !== null && (ticket !== this.ticket || this.login === null)) {
      this.isJoining = true;
      this.hasJoined &&= this.stage !== "failed";
      if (this.login === null) this.route.renewGrace();
      // The next welcome must not answer a `hello` with the old ticket.
      if (ticket !== this.ticket) this.route.abandonAttempts();
    }
    this.ticket = ticket;
    this.route.prefer(edges);
    this.standby.learn(edges);
    if (this.stage === "failed") this.start();
  }

  /** The seat has been assigned anew, so the session joins as a new player does, but keeps its world. */
  private beginOccupancy(occupancy: number): void {
    const hadLeft = this.departure !== null && this.outbox.isLeaving;
    if (hadLeft && this.stage === "complete") this.stop("failed");
    [this.occupancy, this.departure] = [occupancy, null];
    [this.hasJoined, this.seatedFrom] = [false, Infinity];
    this.outbox.endOccupancy();
    this.smoothness.expectNoTurn();
    this.closeAll();
  }

  advanceWhileHidden(advance: () => void): void {
    this.advance = advance;
    this.stopAdvancing();
    if (this.stage === "receiving" || this.stage === "complete") {
      this.stopAdvancing = whileHiddenAndKept(new WeakRef(advance));
    }
  }

  notify(notice: Notice): void {
    this.smoothness.wasInterrupted ||= notice.kind === "interrupted";
    if (this.notices.push(notice) > NOTICES_MAX) this.notices.shift();
  }

  stop(stage: "complete" | "ended" | "failed"): void {
    this.stage = stage;
    this.stopTicking();
    this.closeAll();
    if (stage !== "complete") this.stopAdvancing();
    // After a cut-off nobody knows whether an unsettled input was in a turn.
    else if (this.cutOffAt === null) this.outbox.abandon();
  }

  /** Tells the game how the match is over, now that it has played every turn. */
  conclude(): void {
    if (this.cutOffAt !== null) return this.fail("cut_off", this.cutOffAt);
    this.stop("ended");
    if (this.stream.playback.isSuspended) this.notify({ kind: "suspended" });
    this.notify({ kind: "ended" });
  }

  get hasNoSay(): boolean {
    return this.stage !== "receiving" || this.departure !== null;
  }

  /** Ends a session that is leaving, once it has no seat and no input of its own is still to come. */
  completeIfLeft(): void {
    const isGone = this.seat === null || this.stream.received >= (this.departure ?? Infinity);
    if (isGone && this.outbox.isLeaving && this.stage === "receiving") this.stop("complete");
  }

  flush(): void {
    const [conn, now] = [this.route.current, performance.now()];
    if (!conn || this.seat === null) return;
    const send = (message: ClientMessage) => {
      const behind = this.caughtUp ? this.stream.received - this.stream.playback.played : null;
      const news = this.spec ? this.smoothness.takeNews(now, periodMs(this.spec), behind) : [];
      conn.connection.send(message, ...news);
      this.lastSent = now;
    };
    if (this.stream.received >= this.seatedFrom) this.outbox.abandonFormer();
    // An input sent before the stream has begun could land in a turn that a snapshot then skips.
    if (this.stream.isFlowing) this.outbox.flush(now, send, this.stream.received, this.head);
    const standby = this.standby.ready?.connection;
    if (standby && this.hedge.isActive(now)) this.outbox.hedgeInputs((copy) => standby.send(copy));
    this.parts.offer(send);
    this.uploads.flush(now, send);
    if (now >= this.lastSent + PING_AFTER_MS) send({ kind: "ping", token: 0 });
  }

  /** Acts on what the last turn has shown of the others' worlds. */
  keepInSync(): void {
    const { resync, spec } = this;
    const { playback } = this.stream;
    // The flag's own turn may ask for the world's state, or its final hash.
    if (!spec || !playback.isBetweenTurns) return;
    resync.commitToReload();
    const { desync, upheld, disputed } = playback;
    [playback.desync, playback.upheld, playback.disputed] = [null, null, null];
    if (disputed !== null) this.notify({ kind: "disputed", turn: disputed });
    if (resync.callOff(upheld)) this.caughtUp = false;
    if (desync) {
      const { mayReload, blamesSnapshot } = resync.judge(
        desync,
        playback,
        spec,
        this.seat !== null,
      );
      const [origin, isLive] = [playback.snapshotTurn, playback.played > playback.goal];
      if (blamesSnapshot && origin !== null) {
        if (isLive) resync.spokenBelow = Math.max(resync.spokenBelow, playback.played);
        if (isLive && origin !== desync.turn) {
          this.notify({ kind: "out_of_sync", turn: desync.turn });
          this.notify({ kind: "resyncing" });
        }
        return this.reject(origin);
      }
      this.notify({ kind: "out_of_sync", turn: desync.turn });
      if (mayReload && resync.plan(desync.turn)) this.notify({ kind: "resyncing" });
    }
    if (this.stage === "receiving" && !this.outbox.isLeaving && resync.isDue(playback, spec)) {
      const before = resync.keep({ stream: this.stream, caughtUp: this.caughtUp });
      this.switchTo(new Stream({ kind: "snapshot", before }));
    }
  }

  /** Goes back to the outvoted world if its reload is offered an old snapshot, or none. Returns whether it did. */
  declineIfOld(offered: number | null): boolean {
    const former = this.stream.isFlowing ? null : this.resync.takeBack(offered);
    if (former) this.switchTo(former.stream, former.caughtUp);
    return former !== null;
  }

  /**
   * Asks the edge to say if the snapshot that the world came from is withdrawn, or has skipped the
   * seat's `left`.
   */
  private nameSnapshot(conn: EdgeConnection): void {
    const turn = this.stream.playback.snapshotTurn;
    if (turn === null) return;
    conn.connection.send({ kind: "loaded", turn });
    this.askForDeparture(conn);
  }

  private askForDeparture(conn: EdgeConnection): void {
    const cannotTell = this.stream.playback.snapshotTurn !== null || this.seatedFrom > 0;
    if (cannotTell && this.seat !== null) conn.connection.send({ kind: "want_departure" });
  }

  /** Gives up the snapshot of `turn`, and starts again from one of a turn below `before`. */
  reject(turn: number, before = turn): void {
    const another = ++this.rejections < REJECTIONS_MAX;
    this.notify({ kind: "snapshot_rejected", turn });
    this.giveUpWorld(another ? { kind: "snapshot", before } : FROM_SEED);
  }

  private giveUpWorld(start: Start): void {
    const { resync } = this;
    resync.commitToReload();
    resync.forgetWorld();
    if (this.seat !== null && this.caughtUp) resync.finalHash ??= this.stream.playback.finalHash;
    this.switchTo(new Stream(start));
  }

  private switchTo(stream: Stream, caughtUp = false): void {
    this.playedBefore = Math.max(this.playedBefore, this.stream.playback.played);
    [this.stream, this.caughtUp] = [stream, caughtUp];
    this.smoothness.expectNoTurn();
    if (this.stage === "failed") return;
    this.stop("failed");
    this.start();
  }

  private start(): void {
    const why = misfit(this.settings.build, buildOf({ ticket: this.ticket }));
    if (why !== null) return this.fail("other_build", undefined, why);
    if (!this.route.hasEdges && !this.viewer) return this.fail("no_edges");
    [this.stage, this.chainBreaks, this.cutOffAt] = ["receiving", 0, null];
    let [last, skipped] = [performance.now(), false];
    const tickUnlessLate = () => {
      const now = performance.now();
      // Two ticks in a row are never skipped, because in a page that stays busy every tick is late.
      [skipped, last] = [!skipped && now - last > TICK_MS_LATE, now];
      if (!skipped) this.tick();
    };
    const timer = setInterval(tickUnlessLate, TICK_MS);
    const stopHiddenTicks = whileHidden(tickUnlessLate);
    if (this.advance) this.advanceWhileHidden(this.advance);
    this.stopTicking = () => {
      clearInterval(timer);
      stopHiddenTicks();
    };
    this.tick();
  }

  private tick(): void {
    if (this.viewer) return this.viewer.tick(performance.now());
    const { isFull } = this.stream.playback;
    if (!isFull && this.skipped && this.skipped === this.route.current) this.route.closeAll();
    if (!isFull || performance.now() >= this.restUntil) {
      if (this.spec && this.stream.isFlowing) this.tickStandby(this.spec);
      this.route.tick();
    }
    this.flush();
  }

  /** Moves to the standby if it is time to, keeps one up, and asks it for turns that are late. */
  private tickStandby(spec: MatchSpec): void {
    const { route, standby, hedge } = this;
    const now = performance.now();
    if (route.isFreeToMove && (route.wantsAnother(now) || standby.isTimeToReturnHome(now))) {
      const taken = standby.take(now);
      if (taken) route.promote(taken, now);
    }
    if (route.isFreeToMove) standby.tick(now, route.allowanceMs);
    if (!standby.ready || this.seat === null) return;
    const roundTripMs = route.current?.roundTripMs ?? 0;
    if (hedge.isDue(now, this.outbox.oldestUnhedgedSentAt + roundTripMs + periodMs(spec))) {
      const from = this.stream.received;
      const until = Math.min(from + hedge.fetch(now, periodMs(spec)), TURN_NUMBER_MAX);
      standby.ready.connection.send({ kind: "fetch", from, until });
    }
  }

  /** Takes no more turns for now. A player stays connected until the end, or it would be dropped. */
  private stopTakingTurns(): void {
    this.skipped = this.route.current;
    if (this.seat !== null && !this.hasSkippedTheEnd) return this.standby.closeAll();
    this.restUntil = performance.now() + REST_MS;
    this.closeAll();
  }

  private closeAll(): void {
    this.viewer?.caches.abandon();
    this.route.closeAll();
    this.standby.closeAll();
  }

  fail(why: Failure["why"], turns?: number, message?: string): void {
    // Only `renew` makes it try again, which is then the player's choice to take the seat back.
    this.login = null;
    this.stop("failed");
    this.smoothness.expectNoTurn();
    this.notify({ kind: "failed", failure: new Failure(why, turns, message) });
  }

  cutOff(turns: number): void {
    this.cutOffAt = turns;
    this.stop("complete");
  }

  private read(conn: EdgeConnection, message: ServerMessage): void {
    const welcomed = conn === this.route.current;
    if (message.kind === "move") {
      this.standby.learn(message.edges);
      this.route.moved(conn, message.edges);
    } else if (message.kind === "bye" && message.why === "ended" && conn === this.skipped) {
      this.hasSkippedTheEnd = true;
      this.stopTakingTurns();
    } else if (message.kind === "bye") {
      const kept = message.why === "ended" ? CUT_OFF.exec(message.detail)?.[1] : undefined;
      if (kept !== undefined) this.cutOff(Number(kept));
      // The last turn ends the session, so this one has had turns that the match has lost.
      else if (message.why === "ended" && welcomed) this.fail("broken_chain");
      else if (welcomed && message.detail.startsWith(TURNS_LOST)) this.fail("turns_lost");
      else if (message.detail.startsWith(SUPERSEDED)) this.fail(message.why);
      else if (message.detail.startsWith(NEEDS_VERSION_2) && versionFor(this.ticket) === 1) {
        // The network has parted the `hello` from the word that this client speaks version 2.
        this.ticket = `2.${this.ticket}`;
        this.route.closedByEdge(conn, "unreachable");
      } else if (this.route.closedByEdge(conn, message.why)) this.fail(message.why);
    } else if (welcomed && this.spec) {
      this.readWelcomed(conn, message, this.spec);
    } else if (message.kind === "turn" && conn.wasStandby) {
      this.readStandbyTurn(message.bytes);
    } else if (message.kind === "welcome") {
      this.readWelcome(conn, message.welcome);
    } else if (message.kind !== "alive" && message.kind !== "pong") {
      throw new Malformed("a message before the welcome");
    }
    if (this.stream.isFlowing) this.route.downloadPatienceMs = 0;
    this.completeIfLeft();
    this.flush();
  }

  private readWelcome(conn: EdgeConnection, welcome: Welcome): void {
    const { spec, seat, head, firstSeq, silenceMs } = welcome;
    // While this attempt asked for a snapshot, the old connection may have delivered one.
    const outdated = this.stream.isFlowing && conn.start?.kind !== "turn";
    const known = Object.values(this.spec ?? spec);
    if (outdated || Object.values(spec).some((value, at) => value !== known[at])) {
      throw new Malformed("a welcome that does not fit what came before");
    }
    const isNewOccupancy = this.seatedFrom === Infinity;
    if (isNewOccupancy && this.outbox.declines(firstSeq)) {
      return void this.route.closedByEdge(conn, "unreachable");
    }
    this.route.adopt(conn, silenceMs);
    if (this.settings.standby) this.standby.welcomed(performance.now(), conn.node);
    this.notify({ kind: "connected", node: conn.node, again: this.welcomes > 0 });
    if (this.isJoining) {
      [this.isJoining, this.hasJoined] = [false, true];
      // The pass of an assigned seat always needs version 2, but a substitute's may not.
      if (versionFor(this.ticket) > 1 || isNewOccupancy) {
        [this.seatedFrom, this.departure] = [head, null];
      }
      this.outbox.numberFrom(firstSeq);
    }
    this.welcomes++;
    if (seat !== null && this.login === null) {
      this.login = firstSeq;
      conn.connection.send({ kind: "login", firstSeq });
    }
    if (seat !== null) conn.connection.send({ kind: "want_pings" });
    [this.smoothness.isPrimaryWorking, this.smoothness.toldLag] = [true, 0];
    [this.spec, this.seat, this.head] = [spec, seat, Math.max(this.head, head)];
    this.lastSent = conn.helloSent;
    this.outbox.rewind();
    this.uploads.rewind();
    this.parts.isOffered = false;
    this.askForDeparture(conn);
    const patience = this.route.downloadPatienceMs * (this.stream.isDownloading ? 2 : 1);
    this.route.downloadPatienceMs = Math.min(
      patience || DOWNLOAD_PATIENCE_MS,
      DOWNLOAD_PATIENCE_MS_MAX,
    );
    if (head > 0 || !this.declineIfOld(null)) this.stream.welcomed(welcome);
  }

  private readWelcomed(conn: EdgeConnection, message: ServerMessage, spec: MatchSpec): void {
    const now = performance.now();
    switch (message.kind) {
      case "turn": {
        if (conn === this.skipped) return;
        const turn = parseTurn(message.bytes);
        this.readTurn(turn, spec);
        this.outbox.primaryDelivered(turn.number);
        this.smoothness.isPrimaryWorking = true;
        if (turn.number < this.head) return;
        // The primary is timed only while joining, which may be slow. The standby is pinged.
        const roundTripMs = this.standby.ready?.roundTripMs ?? conn.roundTripMs ?? 0;
        return this.hedge.primaryDelivered(now, periodMs(spec), roundTripMs);
      }
      case "alive":
        if (!this.stream.isDownloading && this.resync.hasWaitedEnough(now)) this.declineIfOld(null);
        return;
      case "snapshot":
        if (this.declineIfOld(message.header.claim.turn)) return;
        if (!this.stream.header(message.header, spec)) this.reject(message.header.claim.turn);
        return;
      case "chunk": {
        const bad = this.stream.chunk(message.bytes);
        return bad === null ? this.nameSnapshot(conn) : this.reject(bad);
      }
      case "withdrawn":
        if (message.turn !== this.stream.playback.snapshotTurn) {
          throw new Malformed("the withdrawal of a snapshot that was not loaded");
        }
        // A newer snapshot will do, unless it could skip a turn that holds one of our inputs.
        return this.reject(message.turn, this.stream.received);
      case "departure":
        this.departure ??= message.turn;
        return;
      case "pings":
        this.smoothness.pings = message.seats;
        return;
      case "advice":
        this.route.advice = message;
        return;
      case "leave_refused":
        return this.outbox.leaveRefused();
      case "signal":
        return this.signals.receive(message);
      case "receipt":
        return this.outbox.takeReceipt(message.reports);
      case "refused":
        return this.outbox.refused(now, message.seq, message.why);
      case "parts_wanted":
        return this.parts.answer(message.turn, (answer) => conn.connection.send(answer));
      case "upload_wanted":
        return this.uploads.wanted(message.turn);
      case "pong":
        if (message.token === PROBE_TOKEN) this.route.probeAnswered(conn, now);
        if (message.token === CHUNK_TOKEN)
          this.uploads.answered(now, conn.roundTripMs ?? 0, this.jitter.meanMs);
        return;
      case "welcome":
        throw new Malformed("a second welcome");
    }
  }

  private readStandbyTurn(bytes: Uint8Array): void {
    const turn = parseTurn(bytes);
    // An edge that pushes turns can only guess where to begin, so it may begin too far ahead.
    if (!this.spec || turn.number > this.stream.received) return;
    const now = performance.now();
    if (turn.number === this.stream.received && !this.hedge.isActive(now)) {
      this.hedge.pushBegan(now);
      this.route.takeRespite();
    }
    const isNews = turn.number >= Math.max(this.head, this.stream.received);
    this.readTurn(turn, this.spec);
    // Another game has taken the seat, and the primary has not said so. Further inputs would take that game's numbers.
    if (isNews && this.outbox.foreignTurn === turn.number) this.closeAll();
  }

  /** Takes a turn from any connection. The first copy to arrive is the one that counts. */
  readTurn(turn: Turn, spec: MatchSpec): void {
    if (turn.number === 0 && this.declineIfOld(null)) return;
    const verdict = this.stream.turn(turn, spec);
    if (verdict === "next") {
      this.chainBreaks = 0;
      this.accept(turn, spec);
    } else if (verdict === "broken") {
      if (++this.chainBreaks < CHAIN_BREAKS_MAX) throw new Malformed("a turn off the chain");
      // Once a turn has followed from a snapshot's link, the snapshot is not to blame.
      const last = this.stream.received - 1;
      if (this.stream.playback.snapshotTurn === last) this.reject(last);
      else this.fail("broken_chain");
    }
  }

  private accept(turn: Turn, spec: MatchSpec): void {
    const [now, live] = [performance.now(), turn.number >= this.head];
    const mayGrant = live || turn.number >= (this.outbox.pauseVoteFrom ?? Infinity);
    let [release, last, hasLeft] = [now, false, false];
    for (const item of turn.items) {
      if (item.kind === "input" && item.seat === this.seat) this.outbox.settle(turn.number, item);
      if (mayGrant && item.kind === "paused") this.outbox.granted(true);
      if (mayGrant && item.kind === "resumed") this.outbox.granted(false);
      if (item.kind === "paused") this.hedge.isPaused = true;
      if (item.kind === "resumed" || item.kind === "started") this.hedge.isPaused = false;
      last ||= item.kind === "ended";
      if ((item.kind === "left" || item.kind === "assigned") && item.seat === this.seat) {
        hasLeft = item.kind === "left";
      }
    }
    if (hasLeft && turn.number >= this.seatedFrom) this.departure = turn.number + 1;
    this.smoothness.turnArrived(now, turn, periodMs(spec), live && this.caughtUp);
    if (this.caughtUp)
      this.smoothness.noteBehind(turn.number + 1 - this.stream.playback.played, periodMs(spec));
    if (live) {
      const even = this.jitter.release(now, periodMs(spec));
      if (this.settings.jitterBuffer) release = even;
      const nextDue = this.hedge.isPaused ? null : now + periodMs(spec);
      this.route.progressed(now, nextDue, this.jitter.meanMs);
      this.hedge.newTurn(now, periodMs(spec));
    }
    this.stream.playback.push(turn, this.viewer?.release(now, spec, turn.number) ?? release);
    if (last) this.stop("complete");
    else if (this.stream.playback.isOverfull) this.stopTakingTurns();
    this.completeIfLeft();
  }
}
