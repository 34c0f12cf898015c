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
import type { EdgeConnection, OpenConnection } from "./route/conn.js";
import { Dialing, DISPLACED_STAGGER_MS, FIRST_STAGGER_MS } from "./route/dialing.js";
import { Displacements } from "./route/displacements.js";
import { Edges } from "./route/edges.js";
import { Lateness } from "./route/lateness.js";
import { Liveness } from "./route/liveness.js";

/** The turn in a `loaded` that stands for whichever snapshot the connection will be sent. */
const ANY_SNAPSHOT = 2 ** 32 - 1;
/** A WebSocket takes up to this many round trips to open: TCP's, TLS's and its own. */
const OPENING_ROUND_TRIPS = 3;
/** How often a path that seems long is measured again. One lost packet makes a handshake seem so. */
const PROBE_EVERY_MS = 5000;
export const PROBE_TOKEN = 2;
/**
 * A client that has not joined after this long gives `interrupted`, so that a wrong address or
 * certificate does not go unnoticed.
 */
const JOIN_WARNING_AFTER_MS = 3000;
/** How long a client tries to follow a `move`, if its old connection still brings turns. */
const LEAVING_FOR_MS_MAX = 10_000;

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
  readonly edges = new Edges();
  readonly liveness = new Liveness(() => this.owner.hasStandby());
  private readonly dialing = new Dialing();
  private readonly lateness = new Lateness(performance.now() + FIRST_STAGGER_MS);
  private readonly displacements = new Displacements();
  /** The nodes that the current edge has last said are down. */
  private down: number[] = [];
  /** When the latest `move` is given up. */
  private leavingUntil = -Infinity;
  /** When the game is told that it has still not joined. */
  private warnAt = performance.now() + JOIN_WARNING_AFTER_MS;
  private interrupted = true;

  constructor(private readonly owner: RouteOwner) {}

  /** What the path adds to each wait. */
  get allowanceMs(): number {
    return this.dialing.allowanceMs;
  }

  /** Whether no move to another edge is under way. */
  get isFreeToMove(): boolean {
    return this.dialing.attempts.length === 0;
  }

  private get roundTripMs(): number {
    return this.current?.roundTripMs ?? 0;
  }

  /** Whether the connection has closed, gone silent or been asked to move. */
  wantsAnother(now: number): boolean {
    return !this.current || this.current.leaving || this.isSilent(now);
  }

  /** Sends `hello` on the standby. It is then an attempt like any other, but needs no handshake. */
  promote(standby: OpenConnection, now: number): void {
    if (this.isSilent(now)) this.liveness.fled(now);
    const conn = this.dialing.begin(now, standby, true, this.lateness);
    standby.connection.listener = this.listener(() => conn);
    this.sendHello(conn, now);
  }

  /** Makes an attempt that has been welcomed the current connection, and closes all others. */
  adopt(conn: EdgeConnection, silenceMs: number): void {
    const { dialing, liveness } = this;
    dialing.remove(conn);
    this.closeAll();
    [this.current, this.interrupted, liveness.silenceMs] = [conn, false, silenceMs];
    [dialing.pathMs, dialing.hasTriedOne, this.warnAt] = [this.roundTripMs, false, Infinity];
    this.edges.welcomed(conn.node);
    this.lateness.welcomed(performance.now(), this.roundTripMs);
    this.advised(false, []);
  }

  advised(isCongested: boolean, down: number[]): void {
    [this.liveness.isCongested, this.down] = [isCongested, down];
  }

  /**
   * Resets the backoff, because a live turn has shown that the connection works. `nextDue` is
   * `null` if that turn began a pause.
   */
  progressed(now: number, nextDue: number | null, jitterMs: number): void {
    this.lateness.turnArrived(now, nextDue, this.roundTripMs);
    this.liveness.turnArrived(now, this.current, jitterMs);
    // While it is leaving, these turns say nothing about the edges that are refusing it.
    if (this.current?.leaving) this.current.leaving = now < this.leavingUntil;
    else this.edges.resetBackoff();
  }

  /** Notes that the standby has begun to push turns, so there is no hurry to leave a silent edge. */
  takeRespite(): void {
    if (this.current) this.liveness.grantRespite(this.current);
  }

  moved(conn: EdgeConnection, addresses: EdgeAddress[]): void {
    this.edges.prefer(addresses);
    if (conn === this.current)
      [conn.leaving, this.leavingUntil] = [true, performance.now() + LEAVING_FOR_MS_MAX];
    else this.drop(conn, "the edge is about to stop");
  }

  /** Handles an edge's `bye`. Returns true if the client should stop trying to connect. */
  closedByEdge(conn: EdgeConnection, why: CloseReason): boolean {
    const [now, wasCurrent] = [performance.now(), conn === this.current];
    this.drop(conn, new Failure(why).message);
    if (why === "overloaded") this.edges.overloaded(now, conn.node);
    if (why === "displaced")
      return wasCurrent && this.isFreeToMove && this.displaced(now, conn.node);
    if (isTemporary(why) || (this.current && !this.isSilent(now))) return false;
    return (
      this.edges.rejected(now, conn.node, this.allowanceMs) || (wasCurrent && why === "malformed")
    );
  }

  closeAll(): void {
    for (const conn of this.dialing.attempts) this.abandon(conn);
    this.current?.connection.close();
    this.current = null;
  }

  tick(): void {
    const now = performance.now();
    for (const part of [this.edges, this.dialing, this.lateness]) part.check();
    for (const conn of this.dialing.expire(now)) this.drop(conn, "no answer came");
    const { current, dialing } = this;
    if (current && this.allowanceMs > 0) this.probe(current, now);
    if (current && this.isSilent(now)) {
      if (!this.interrupted) this.lastError = new Error(`${current.url}: the edge went silent`);
      this.interrupt();
    } else if (now >= this.warnAt) {
      this.warnAt = Infinity;
      this.lastError ??= new Error("no edge has answered yet");
      this.owner.notify({ kind: "interrupted" });
    } else if (!current && dialing.attempts.some((conn) => conn.wasStandby)) {
      this.interrupt();
    } else if (current && this.interrupted && this.isFreeToMove) {
      this.interrupted = dialing.hasTriedOne = false;
      this.owner.notify({ kind: "connected", node: current.node, again: true });
    }
    if (this.wantsAnother(now) && now >= dialing.nextDial) this.dial(now);
  }

  /** Notes the answer to the `ping` that measures the path. */
  probeAnswered(conn: EdgeConnection, now: number): void {
    if (!conn.probe?.isOpen) return;
    conn.probe.isOpen = false;
    conn.roundTripMs = Math.min(conn.roundTripMs ?? Infinity, now - conn.probe.at);
    this.dialing.pathMs = conn.roundTripMs;
  }

  private probe(conn: EdgeConnection, now: number): void {
    if (conn.probe && (conn.probe.isOpen || now < conn.probe.at + PROBE_EVERY_MS)) return;
    conn.probe = { at: now, isOpen: true };
    conn.connection.send({ kind: "ping", token: PROBE_TOKEN });
  }

  private isSilent(now: number): boolean {
    return this.current !== null && now >= this.liveness.silentAt(this.current, this.lateness);
  }

  /** Handles the displacement of the current connection. Returns whether another game has the seat. */
  private displaced(now: number, node: number): boolean {
    // When these repeat, the leader is far away, and each `hello` that loses a race causes another.
    // So the next attempt goes to the same edge, and runs alone.
    if (this.displacements.hasHadOne && this.edges.returnTo(node))
      this.lateness.raceFrom = now + DISPLACED_STAGGER_MS;
    return !this.displacements.excuse(now);
  }

  /** Dials the next edge, if one is ready. */
  private dial(now: number): void {
    const { current, dialing, lateness } = this;
    const busy = dialing.attempts.map(({ node }) => node);
    // An edge that said `move` is not dialled again while its connection works. Once that goes
    // silent, the edge may have restarted, so it is worth trying.
    if (current?.leaving && !this.interrupted) busy.push(current.node);
    // Advice may be wrong. So the first attempt keeps to the pass, which spreads a crowd evenly, and
    // in an outage every edge has its turn.
    const heedsAdvice = dialing.hasTriedOne && !lateness.isOutage(now);
    const edge = this.edges.choose(now, busy, heedsAdvice ? this.down : []);
    if (!edge || !this.clearWayFor(edge.url, now)) return;
    const { node, url } = edge;
    const listener = this.listener(() => conn);
    const open = {
      node,
      url,
      connection: new Connection(this.owner.dial, url, listener),
      roundTripMs: null,
    };
    const conn: EdgeConnection = dialing.begin(now, open, false, lateness);
    this.edges.dialed(edge);
  }

  /** Closes whatever would keep a connection to `url` from opening, unless it is too soon for that. */
  private clearWayFor(url: string, now: number): boolean {
    const inTheWay = this.dialing.inTheWayOf(url);
    if (inTheWay) {
      if (!this.dialing.makesWay(now, inTheWay)) return false;
      this.drop(inTheWay, "no answer came");
    }
    this.owner.makeWayFor(url);
    return true;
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
    const { dialing } = this;
    if (this.liveness.silenceMs === 0) dialing.pathMs = (now - conn.dialed) / OPENING_ROUND_TRIPS;
    dialing.opened(conn);
    dialing.answered(now, conn, this.lateness);
    this.sendHello(conn, now);
    // On a long path the others were begun too soon, and their `hello`s would only displace this one.
    if (this.allowanceMs === 0) return;
    for (const slower of dialing.attempts.filter(({ start }) => !start)) this.abandon(slower);
  }

  private sendHello(conn: EdgeConnection, now: number): void {
    const { ticket, start, loaded, login, link } = this.owner.hello();
    conn.start = start;
    conn.helloSent = conn.heard = now;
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
    const wasUnwatched = !this.interrupted && this.isFreeToMove && this.isSilent(now);
    if (!wasUnwatched) this.liveness.silenceEnded(now, now - conn.heard);
    [conn.heard, conn.respiteMs] = [now, 0];
    if (conn === this.current) return this.lateness.heard(now, this.roundTripMs);
    conn.roundTripMs ??= now - conn.helloSent;
    this.dialing.answered(now, conn, this.lateness);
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
    this.edges.failed(conn.node, conn.dialed);
  }

  private abandon(attempt: EdgeConnection): void {
    attempt.connection.close();
    this.dialing.remove(attempt);
    if (attempt.start) this.displacements.helloAbandoned(performance.now());
  }

  private interrupt(): void {
    if (this.dialing.isPromoting(performance.now())) return;
    if (!this.interrupted) this.owner.notify({ kind: "interrupted" });
    this.interrupted = true;
  }
}
