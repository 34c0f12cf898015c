// Chooses the edge to connect to, and decides when to fail over to another.
//
// A dead machine sends no reset, and a frozen one even accepts connections. So the route treats
// silence as failure, and then tries the pass's next edge. It races others only at the last moment,
// since a crowd that has lost its edge makes every edge slow. It keeps the old connection until a new
// one is welcomed, so a false alarm costs no turn.
//
// The times here are for a round trip of up to 300 ms. A longer one adds its `allowanceMs` to them.

import { Connection, type Dial, type Listener } from "./connection.js";
import { isTemporary, SPEAKS_VERSION_2, versionFor } from "./messages.js";
import type { EdgeAddress, CloseReason, ServerMessage, Start } from "./messages.js";
import { Failure, type Notify } from "./notice.js";
import { pathAllowanceMs, shareAnAddress } from "./path.js";

/** The least time for which an attempt runs alone before the next edge is tried as well. */
const STAGGER_MS = 250;
/**
 * No second attempt begins until a turn is this late. A dead edge's whole crowd is queueing for
 * handshakes, and each client that joined a second queue would only make them all longer.
 */
const RACE_WHEN_LATE_MS = 1400;
/**
 * On a long path it begins sooner, so that it and a third can still keep P8 (failover within 2 s):
 * it is given `ATTEMPT_ROUND_TRIPS` before the turn is this late.
 */
const WELCOME_WHEN_LATE_MS = 1700;
const ATTEMPT_ROUND_TRIPS = 4;
/**
 * How long a session's first attempt runs alone. Nobody is missing a turn yet, and thousands of clients
 * may be joining at once, so an edge that is slow to answer is more likely busy than dead.
 */
const FIRST_STAGGER_MS = 900;
/** The turn in a `loaded` that stands for whichever snapshot the connection will be sent. */
const ANY_SNAPSHOT = 2 ** 32 - 1;
/** An edge that says it is overloaded is left alone for one to three times this. */
const OVERLOADED_MS = 500;
/**
 * How long an attempt runs alone after each answer from its edge. That edge is working through
 * handshakes or waiting for a leader election, and any other edge would be too.
 */
const ANSWERED_STAGGER_MS = 1000;
/**
 * Once a turn is this late and the edge has been gone for as long, P8 cannot be kept, and the cell
 * is probably overloaded. An attempt that has been answered then runs alone for as long again. Any
 * other gets half of that, since a WebSocket does not show whether its edge is busy or dead.
 */
const OUTAGE_MS = 2000;
/** How long an attempt runs alone at an edge that has reported a second displacement. */
const DISPLACED_STAGGER_MS = 1500;
/**
 * How long a silent attempt is kept. This allows for the TCP, TLS and WebSocket handshakes on a
 * slow path, and other edges are tried in the meantime.
 */
const ATTEMPT_TIMEOUT_MS = 4000;
/**
 * One attempt at a time has longer to open, in case the path is just slow, and twice as long again
 * once such a one has failed. The others notice a repaired network sooner than TCP's own retries do.
 */
const PATIENT_TIMEOUT_MS = 8000;
/** A WebSocket takes up to this many round trips to open: TCP's, TLS's and its own. */
const OPENING_ROUND_TRIPS = 3;
/**
 * Behind one proxy an attempt must make way for the next. Its time doubles with each that has, and
 * after this many begins short again, since the edges may have been down and not far.
 */
const MAKE_WAY_DOUBLINGS = 6;
/** How often a path that seems long is measured again. One lost packet makes a handshake seem so. */
const PROBE_EVERY_MS = 5000;
export const PROBE_TOKEN = 2;
/** How long a standby may leave its `hello` unanswered before the game is told of an interruption. */
const PROMOTION_MS = 900;
const BACKOFF_MS_MIN = 50;
const BACKOFF_MS_MAX = 750;
/**
 * After one edge rejects the ticket, the others have this long to accept it before the client
 * fails. A single edge may have a wrong clock or an old key.
 */
const REJECTION_GRACE_MS = 10_000;
/**
 * For this long after the client starts, a `hello` sent before the page was reloaded may still
 * arrive at an edge.
 */
const RELOAD_GRACE_MS = 30_000;
const ABANDONED_HELLOS_MAX = 8;
/**
 * The longest that an abandoned `hello` can take to arrive. No connection survives a longer outage.
 */
const ABANDONED_HELLO_LIFE_MS = 600_000;
export const EDGES_MAX = 16;
/**
 * How much longer a client may stay with a silent edge while its standby is pushing turns. That
 * machine's whole crowd would otherwise move in one period, and delay everybody else.
 */
const RESPITE_MS_MAX = 600;
/** That ends once a turn is this late, since the standby may have failed too. */
const RESPITE_ENDS_WHEN_LATE_MS = 200;
/** An edge that speaks with less than this left of the silence that it announced is slow. */
const SLOW_WITHIN_MS = 100;
/**
 * An edge that advises that it is congested may be silent for this much longer. So are the others,
 * probably, and moving would only add to their work. An edge that has only been slow gets that for
 * a while from a client that has a standby, or has just fled to it. A cold crowd needs the time for
 * its handshakes.
 */
const SLOW_PATIENCE_MS = 600;
const SLOW_FOR_MS = 10_000;
/** How long a client tries to follow a `move`, if its old connection still brings turns. */
const LEAVING_FOR_MS_MAX = 10_000;
const SLACK_MS_MIN = 50;
const JITTER_SLACK_MS_MAX = 300;

const NO_ADVICE = { isCongested: false, down: [] as number[] };

/** An edge that may be dialled, with its retry state. */
interface Candidate {
  node: number;
  url: string;
  notBefore: number;
  backoffMs: number;
  /** Whether this edge has rejected the client for a reason that retrying will not fix. */
  rejected: boolean;
}

/** A connection to an edge, whatever it is used for. */
export interface OpenConnection {
  node: number;
  url: string;
  connection: Connection;
  roundTripMs: number | null;
}

/** A connection to an edge: either an attempt in progress, or the current connection. */
export interface EdgeConnection extends OpenConnection {
  /** Where its `hello` asked to start, or `null` until the `hello` is sent. */
  start: Start | null;
  dialed: number;
  helloSent: number;
  heard: number;
  /** This silence's draw up to `RESPITE_MS_MAX`, or zero. */
  respiteMs: number;
  /** When an attempt is given up. */
  expires: number;
  /** Whether it is the one attempt that has longer to open. */
  isPatient: boolean;
  /** When the last `ping` that measures the path was sent, and whether it is still unanswered. */
  probe: { at: number; isOpen: boolean } | null;
  /** Whether the edge has sent `move`, and the client is still trying to follow it. */
  leaving: boolean;
  /** Whether it was the standby, so that turns which were fetched may come before its welcome. */
  wasStandby: boolean;
}

/** What a route needs from the session that owns it. */
export interface RouteOwner {
  dial: Dial;
  notify: Notify;
  hasStandby(): boolean;
  /** Closes any connection of the owner's that would keep one to `url` from opening. */
  makeWayFor(url: string): void;
  hello(): {
    ticket: string;
    start: Start;
    loaded: number | null;
    login: number | null;
    link: bigint | null;
  };
  message(conn: EdgeConnection, message: ServerMessage): void;
}

export class Route {
  /** The connection that was welcomed last. */
  current: EdgeConnection | null = null;
  /** Why a connection or an attempt last failed. */
  lastError: Error | null = null;
  /** How much longer the edge may be silent, because a move would begin a download again. */
  downloadPatienceMs = 0;
  /** What the current edge has last advised. */
  advice = NO_ADVICE;
  /** Whether an attempt has begun since a connection was last seen to work. */
  private hasTriedOne = false;
  /** The connections that have not been welcomed yet. There is at most one for each edge. */
  private attempts: EdgeConnection[] = [];
  private edges: Candidate[] = [];
  private nextEdge = 0;
  private wasDisplaced = false;
  /** When the next turn is due. While none is expected, it is when the edge was last heard. */
  private turnDue = performance.now();
  private expectsTurn = false;
  /** When a connection that had been welcomed was last heard. */
  private lastHeard = performance.now();
  /** Until when an attempt runs alone, however long that is. */
  private raceFrom = performance.now() + FIRST_STAGGER_MS;
  private nextDial = 0;
  /**
   * The times at which attempts were abandoned after sending `hello`. Each of those messages may
   * still reach the room, which would then disconnect this same client as displaced.
   */
  private abandonedHellos: number[] = [];
  private reloadGraceUntil = performance.now() + RELOAD_GRACE_MS;
  private firstRejection: number | null = null;
  private silenceMs = 0;
  /**
   * The round trip of the last connection that was welcomed. The other edges are probably as far. An
   * attempt counts only until there has been one, since it may only have met a busy edge.
   */
  private pathMs = 0;
  private patientTimeoutMs = PATIENT_TIMEOUT_MS;
  /** How many attempts have made way for another since one last opened. */
  private madeWay = 0;
  /** Until when edges count as slow. */
  private slowUntil = -Infinity;
  /** Until when the client counts as having just fled to its standby from a silent edge. */
  private fledUntil = -Infinity;
  /** When the latest `move` is given up. */
  private leavingUntil = -Infinity;
  private jitterMs = 0;
  private interrupted = false;

  constructor(private readonly owner: RouteOwner) {}

  get hasEdges(): boolean {
    return this.edges.length > 0;
  }

  /** What the path adds to each wait. */
  get allowanceMs(): number {
    return pathAllowanceMs(this.pathMs);
  }

  /** Whether no move to another edge is under way. */
  get isFreeToMove(): boolean {
    return this.attempts.length === 0;
  }

  /** Whether the connection has closed, gone silent or been asked to move. */
  wantsAnother(now: number): boolean {
    return !this.current || this.current.leaving || now >= this.silenceDeadline(this.current);
  }

  /** Sends `hello` on the standby. It is then an attempt like any other, but needs no handshake. */
  promote(standby: OpenConnection, now: number): void {
    if (this.current && now >= this.silenceDeadline(this.current))
      this.fledUntil = now + SLOW_FOR_MS;
    const conn = this.begin(standby, now);
    standby.connection.listener = this.listener(() => conn);
    conn.wasStandby = true;
    this.sendHello(conn);
  }

  /** Puts `addresses` ahead of the edges already known, and clears every backoff and rejection. */
  prefer(addresses: EdgeAddress[]): void {
    const given = addresses.flatMap(({ node, websocket: url }) => (url ? [{ node, url }] : []));
    const known = this.edges.filter((edge) => given.every(({ node }) => node !== edge.node));
    const fresh = { notBefore: 0, backoffMs: BACKOFF_MS_MIN, rejected: false };
    this.edges = [...given, ...known].slice(0, EDGES_MAX).map((edge) => ({ ...edge, ...fresh }));
    [this.nextEdge, this.firstRejection] = [0, null];
  }

  /** Makes an attempt that has been welcomed the current connection, and closes all others. */
  adopt(conn: EdgeConnection, silenceMs: number): void {
    this.attempts = this.attempts.filter((attempt) => attempt !== conn);
    this.closeAll();
    this.nextEdge = this.edges.findIndex((edge) => edge.node === conn.node) + 1;
    for (const edge of this.edges) edge.rejected = false;
    [this.current, this.silenceMs] = [conn, silenceMs];
    this.pathMs = conn.roundTripMs ?? 0;
    [this.firstRejection, this.interrupted] = [null, false];
    [this.advice, this.hasTriedOne] = [NO_ADVICE, false];
    if (!this.expectsTurn) this.countFrom(performance.now());
  }

  /**
   * Resets the backoff, because a live turn has shown that the connection works. `nextDue` is
   * `null` if that turn began a pause.
   */
  progressed(now: number, nextDue: number | null, jitterMs: number): void {
    [this.jitterMs, this.expectsTurn] = [jitterMs, nextDue !== null];
    this.countFrom(nextDue ?? now);
    // A move that begins just after a turn is over before the next closes, and so delays nothing.
    const conn = this.current;
    if (conn && now >= conn.heard + this.silenceMs + conn.respiteMs) conn.respiteMs = 0;
    // While it is leaving, these turns say nothing about the edges that are refusing it.
    if (this.current?.leaving) this.current.leaving = now < this.leavingUntil;
    else for (const edge of this.edges) edge.backoffMs = BACKOFF_MS_MIN;
  }

  moved(conn: EdgeConnection, addresses: EdgeAddress[]): void {
    this.prefer(addresses);
    if (conn === this.current)
      [conn.leaving, this.leavingUntil] = [true, performance.now() + LEAVING_FOR_MS_MAX];
    else this.drop(conn, "the edge is about to stop");
  }

  /** Handles an edge's `bye`. Returns true if the client should stop trying to connect. */
  closedByEdge(conn: EdgeConnection, why: CloseReason): boolean {
    const [now, wasCurrent] = [performance.now(), conn === this.current];
    this.drop(conn, new Failure(why).message);
    const edge = this.edges.find(({ node }) => node === conn.node);
    if (edge && why === "overloaded")
      edge.notBefore = now + OVERLOADED_MS * (1 + 2 * Math.random());
    if (why === "displaced") {
      if (!wasCurrent || this.attempts.length > 0) return false;
      if (this.wasDisplaced) this.returnTo(conn.node);
      this.wasDisplaced = true;
      return !this.mayHaveDisplacedItself();
    }
    if (isTemporary(why) || (this.current && now < this.silenceDeadline(this.current)))
      return false;
    if (edge) edge.rejected = true;
    this.firstRejection ??= now;
    return (
      (wasCurrent && why === "malformed") ||
      this.edges.every((edge) => edge.rejected) ||
      now >= this.firstRejection + REJECTION_GRACE_MS + this.allowanceMs
    );
  }

  /** Gives a new login the grace of a new client. The game that it displaces may come back once before it is named. */
  renewGrace(): void {
    this.reloadGraceUntil = performance.now() + RELOAD_GRACE_MS;
  }

  abandonAttempts(): void {
    for (const conn of this.attempts) this.abandon(conn);
    this.nextDial = 0;
  }

  closeAll(): void {
    this.abandonAttempts();
    this.current?.connection.close();
    this.current = null;
  }

  tick(): void {
    const now = performance.now();
    for (const conn of this.attempts.filter(({ expires }) => now >= expires)) {
      if (conn.isPatient) this.patientTimeoutMs = 2 * PATIENT_TIMEOUT_MS;
      this.drop(conn, "no answer came");
    }
    const { current } = this;
    if (current && this.allowanceMs > 0) this.probe(current, now);
    const silent = current !== null && now >= this.silenceDeadline(current);
    if (silent) {
      if (!this.interrupted) this.lastError = new Error(`${current.url}: the edge went silent`);
      this.interrupt();
    } else if (!current && this.attempts.some((conn) => conn.wasStandby)) {
      this.interrupt();
    } else if (current && this.interrupted && this.attempts.length === 0) {
      this.interrupted = this.hasTriedOne = false;
      this.owner.notify({ kind: "connected", node: current.node, again: true });
    }
    if (!this.wantsAnother(now) || now < this.nextDial) return;
    // An edge that said `move` is not dialled again while its connection works. Once that goes
    // silent, the edge may have restarted, so it is worth trying.
    const busy =
      current?.leaving && !this.interrupted ? [...this.attempts, current] : this.attempts;
    const rotation = [...this.edges.slice(this.nextEdge), ...this.edges.slice(0, this.nextEdge)];
    const isFree = (edge: Candidate) => busy.every((conn) => conn.node !== edge.node);
    const ready = rotation.filter((edge) => now >= edge.notBefore && isFree(edge));
    // Advice may be wrong. So the first attempt keeps to the pass, which spreads a crowd evenly, and
    // in an outage every edge has its turn.
    const down = this.hasTriedOne && !this.isOutage(now) ? this.advice.down : [];
    const edge = ready.find(({ node }) => !down.includes(node)) ?? ready[0];
    if (edge && this.clearWayFor(edge.url, now)) this.dial(edge, now);
  }

  /** Notes the answer to the `ping` that measures the path. */
  probeAnswered(conn: EdgeConnection, now: number): void {
    if (!conn.probe?.isOpen) return;
    conn.probe.isOpen = false;
    conn.roundTripMs = Math.min(conn.roundTripMs ?? Infinity, now - conn.probe.at);
    this.pathMs = conn.roundTripMs;
  }

  private probe(conn: EdgeConnection, now: number): void {
    if (conn.probe && (conn.probe.isOpen || now < conn.probe.at + PROBE_EVERY_MS)) return;
    conn.probe = { at: now, isOpen: true };
    conn.connection.send({ kind: "ping", token: PROBE_TOKEN });
  }

  /** Closes whatever would keep a connection to `url` from opening, unless it is too soon for that. */
  private clearWayFor(url: string, now: number): boolean {
    const inTheWay = this.attempts.find((conn) => !conn.start && shareAnAddress(conn.url, url));
    if (inTheWay) {
      const usualMs = STAGGER_MS + ATTEMPT_ROUND_TRIPS * this.pathMs;
      if (now < inTheWay.dialed + usualMs * 2 ** (this.madeWay % MAKE_WAY_DOUBLINGS)) return false;
      this.madeWay++;
      this.drop(inTheWay, "no answer came");
    }
    this.owner.makeWayFor(url);
    return true;
  }

  private dial(edge: Candidate, now: number): void {
    const { node, url } = edge;
    const listener = this.listener(() => conn);
    const connection = new Connection(this.owner.dial, url, listener);
    const conn: EdgeConnection = this.begin({ node, url, connection, roundTripMs: null }, now);
    conn.isPatient = !this.attempts.some(({ isPatient }) => isPatient);
    if (conn.isPatient) conn.expires = now + this.patientTimeoutMs + this.allowanceMs;
    this.nextEdge = this.edges.indexOf(edge) + 1;
  }

  /** Makes an attempt of a connection that has sent no `hello` yet. */
  private begin(open: OpenConnection, now: number): EdgeConnection {
    const expires = now + ATTEMPT_TIMEOUT_MS + this.allowanceMs;
    const times = { dialed: now, helloSent: now, heard: now, expires };
    const conn = {
      ...open,
      ...times,
      start: null,
      respiteMs: 0,
      isPatient: false,
      probe: null,
      leaving: false,
      wasStandby: false,
    };
    this.attempts.push(conn);
    this.hasTriedOne = true;
    const staggerMs = this.isOutage(now) ? OUTAGE_MS / 2 : STAGGER_MS;
    this.nextDial = Math.max(this.raceFrom, now + staggerMs + this.allowanceMs);
    return conn;
  }

  /** Sets the time from which a failover's delay is counted. */
  private countFrom(turnDue: number): void {
    const inTime = WELCOME_WHEN_LATE_MS - ATTEMPT_ROUND_TRIPS * (this.current?.roundTripMs ?? 0);
    [this.turnDue, this.raceFrom] = [turnDue, turnDue + Math.min(RACE_WHEN_LATE_MS, inTime)];
  }

  private isOutage(now: number): boolean {
    return now >= Math.max(this.turnDue, this.lastHeard) + OUTAGE_MS;
  }

  /** Notes that an attempt's edge is alive, so that no other edge is dialled for a while. */
  private holdOff(now: number): void {
    const staggerMs = this.isOutage(now) ? OUTAGE_MS : ANSWERED_STAGGER_MS;
    this.nextDial = Math.max(this.nextDial, now + staggerMs + this.allowanceMs);
  }

  /** `conn` is a function because a connection is given its listener before it is an attempt. */
  private listener(conn: () => EdgeConnection): Listener {
    return {
      opened: () => this.opened(conn(), performance.now()),
      heard: () => this.heard(conn()),
      message: (message) => this.owner.message(conn(), message),
      lost: (why) => this.drop(conn(), why),
    };
  }

  private opened(conn: EdgeConnection, now: number): void {
    if (this.silenceMs === 0) this.pathMs = (now - conn.dialed) / OPENING_ROUND_TRIPS;
    [conn.isPatient, this.patientTimeoutMs, this.madeWay] = [false, PATIENT_TIMEOUT_MS, 0];
    this.sendHello(conn);
    this.holdOff(now);
    // On a long path the others were begun too soon, and their `hello`s would only displace this one.
    if (this.allowanceMs === 0) return;
    for (const slower of this.attempts.filter(({ start }) => !start)) this.abandon(slower);
  }

  private sendHello(conn: EdgeConnection): void {
    const { ticket, start, loaded, login, link } = this.owner.hello();
    conn.start = start;
    conn.helloSent = conn.heard = performance.now();
    conn.expires = conn.heard + ATTEMPT_TIMEOUT_MS + this.allowanceMs;
    const turn = start.kind === "snapshot" ? ANY_SNAPSHOT : loaded;
    // After the welcome `loaded` could be too late, since the rest of the match may come with that.
    conn.connection.send(
      { kind: "hello", version: versionFor(ticket), ticket, start },
      ...(versionFor(ticket) > 1 ? [] : [{ kind: "ping", token: SPEAKS_VERSION_2 } as const]),
      { kind: "want_advice" },
      ...(turn === null ? [] : [{ kind: "loaded", turn } as const]),
      ...(login === null ? [] : [{ kind: "login", firstSeq: login } as const]),
      ...(link === null ? [] : [{ kind: "link", link } as const]),
    );
  }

  private heard(conn: EdgeConnection): void {
    const now = performance.now();
    // A silence that raised no alarm, though it should have, was this client's own stall.
    const wasUnwatched =
      !this.interrupted && this.attempts.length === 0 && now >= this.silenceDeadline(conn);
    if (!wasUnwatched && this.silenceMs > 0 && now - conn.heard + SLOW_WITHIN_MS > this.silenceMs)
      this.slowUntil = now + SLOW_FOR_MS;
    [conn.heard, conn.respiteMs] = [now, 0];
    if (conn !== this.current) {
      conn.roundTripMs ??= now - conn.helloSent;
      conn.expires = now + ATTEMPT_TIMEOUT_MS + this.allowanceMs;
      return this.holdOff(now);
    }
    // An edge with no leader would have said `bye` by now, so this is a pause whose start was not seen.
    this.expectsTurn &&= now < this.turnDue + OUTAGE_MS;
    this.lastHeard = now;
    if (!this.expectsTurn) this.countFrom(now);
  }

  private drop(conn: EdgeConnection, why: string): void {
    this.lastError = new Error(`${conn.url}: ${why}`);
    if (conn === this.current) {
      conn.connection.close();
      this.current = null;
    } else {
      this.abandon(conn);
    }
    if (!this.current) this.interrupt();
    if (this.attempts.length === 0) this.nextDial = 0;
    const edge = this.edges.find(({ node }) => node === conn.node);
    if (!edge) return;
    edge.notBefore = conn.dialed + edge.backoffMs * (0.5 + Math.random() / 2);
    edge.backoffMs = Math.min(2 * edge.backoffMs, BACKOFF_MS_MAX);
  }

  private abandon(attempt: EdgeConnection): void {
    attempt.connection.close();
    this.attempts = this.attempts.filter((conn) => conn !== attempt);
    if (attempt.start)
      this.abandonedHellos = [...this.abandonedHellos, performance.now()].slice(
        -ABANDONED_HELLOS_MAX,
      );
  }

  /**
   * Makes the next attempt go to the edge that has just reported a displacement, and run alone.
   * When those repeat, the leader is far away, and each `hello` that loses a race causes another.
   */
  private returnTo(node: number): void {
    const edge = this.edges.find((edge) => edge.node === node);
    if (!edge) return;
    [this.nextEdge, edge.notBefore] = [this.edges.indexOf(edge), 0];
    this.raceFrom = performance.now() + DISPLACED_STAGGER_MS;
  }

  /**
   * Whether a `displaced` close may have been caused by a late `hello` from this client itself.
   * Each abandoned `hello` excuses only one, so two real clients cannot keep taking a seat from
   * each other.
   */
  private mayHaveDisplacedItself(): boolean {
    const now = performance.now();
    if (now < (this.abandonedHellos.pop() ?? -Infinity) + ABANDONED_HELLO_LIFE_MS) return true;
    const mayBeFromReload = now < this.reloadGraceUntil;
    this.reloadGraceUntil = 0;
    return mayBeFromReload;
  }

  private interrupt(): void {
    // A game is not told of an interruption while its standby is taking over.
    const now = performance.now();
    const promotionMs = PROMOTION_MS + this.allowanceMs;
    if (this.attempts.some((conn) => conn.wasStandby && now < conn.heard + promotionMs)) return;
    if (!this.interrupted) this.owner.notify({ kind: "interrupted" });
    this.interrupted = true;
  }

  /** Notes that the standby has begun to push turns, so there is no hurry to leave a silent edge. */
  takeRespite(): void {
    if (this.current) this.current.respiteMs = Math.random() * RESPITE_MS_MAX;
  }

  /** The time at which `conn` will have been silent for long enough to count as dead. */
  private silenceDeadline(conn: EdgeConnection): number {
    const path = Math.min(conn.roundTripMs ?? 0, ATTEMPT_TIMEOUT_MS);
    const jitter = Math.min(4 * this.jitterMs, JITTER_SLACK_MS_MAX);
    const slack = SLACK_MS_MIN + path + jitter;
    const earliest = conn.heard + this.silenceMs + this.downloadPatienceMs + slack;
    const respiteEnd = conn.respiteMs > 0 ? this.turnDue + RESPITE_ENDS_WHEN_LATE_MS : 0;
    const usual = Math.max(earliest, respiteEnd);
    const canWait = this.owner.hasStandby() || conn.heard < this.fledUntil;
    const isSlow = this.advice.isCongested || (canWait && conn.heard < this.slowUntil);
    const ifSlow = isSlow ? SLOW_PATIENCE_MS : 0;
    // That patience ends while there is still time for an attempt within P8.
    return Math.max(usual, Math.min(usual + ifSlow, this.raceFrom));
  }
}
