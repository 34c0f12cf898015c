// Keeps a second, idle connection to an edge on another machine.
//
// Nearly all of a cold failover is waiting and handshakes. A standby has done its handshakes in
// advance, so it can carry turns one round trip after they are missed. This module only keeps the
// connection up. `hedge.ts` decides when to use it, and `route.ts` when to move to it.
//
// It also spreads clients out again after a failure. The first edge of the pass is the client's
// home. A client that is elsewhere puts its standby there once it can, and then moves back.

import { Connection, type Dial } from "./connection.js";
import { VERSION, type EdgeAddress, type ServerMessage } from "./messages.js";
import { EDGES_MAX, type OpenConnection } from "./route.js";

/**
 * How long after a welcome a standby is dialled. After a failure tens of thousands of clients need
 * new ones, and their handshakes should neither come together nor hold up anybody's return.
 */
const FIRST_DIAL_MS = [1000, 5000] as const;
/**
 * The same for a client that has only just joined. It can wait longer, since nothing has failed,
 * and thousands of matches may be starting at once.
 */
const DIAL_AFTER_JOINING_MS = [1000, 10_000] as const;
/**
 * The wait after a failed dial doubles from the first to the second, so a client notices within
 * 16 s that an edge is back.
 */
const RETRY_MS_MIN = 500;
const RETRY_MS_MAX = 16_000;
/** How long an edge has to accept a standby, or to answer its `ping`. */
const ANSWER_TIMEOUT_MS = 3000;
/** An edge closes a standby that is silent for three times this. */
const PING_EVERY_MS = 5000;
/** How long a standby at home must have worked before the client moves there. */
const RETURN_HOME_MS = [5000, 20_000] as const;
/** The least time between two returns, in case home accepts standbys but cannot serve the match. */
const RETURN_HOME_AGAIN_MS = 30_000;

interface Candidate {
  node: number;
  url: string;
  notBefore: number;
}

/** One standby connection, whether or not its edge has accepted it yet. */
interface StandbyConnection extends OpenConnection {
  /** When it was dialled, or last sent a message that the edge must answer. */
  askedAt: number;
  awaitsAnswer: boolean;
}

/** What a standby needs from the session that owns it. */
export interface StandbyOwner {
  dial: Dial;
  /** A spectator keeps a standby only in order to return home. */
  isPlayer: boolean;
  ticket(): string;
  /** Takes a turn that was fetched. If it throws `Malformed`, the standby is dropped. */
  turn(bytes: Uint8Array): void;
}

export class Standby {
  /** The connection that its edge has accepted, if there is one. */
  ready: StandbyConnection | null = null;
  /** A connection that replaces `ready` if it is accepted. */
  private attempt: StandbyConnection | null = null;
  /** In the order of the pass, in which neighbours are on different machines. */
  private readonly edges: Candidate[] = [];
  /** The node that holds the seat. */
  private primary: number | null = null;
  private nextDial = Infinity;
  private retryMs = RETRY_MS_MIN;
  private returnHomeAt = Infinity;
  private returnedHomeAt = -Infinity;

  constructor(private readonly owner: StandbyOwner) {}

  /** Takes note of edges' addresses. One that was not known before comes last. */
  learn(addresses: EdgeAddress[]): void {
    for (const { node, websocket: url } of addresses) {
      if (!url) continue;
      const known = this.edges.find((edge) => edge.node === node);
      if (known) known.url = url;
      else if (this.edges.length < EDGES_MAX) this.edges.push({ node, url, notBefore: 0 });
    }
  }

  /** Notes that the client has been welcomed at `node`, so a standby is wanted somewhere else. */
  welcomed(now: number, node: number): void {
    if (this.ready?.node === node || this.attempt?.node === node) this.closeAll();
    const [leastMs, mostMs] = this.primary === null ? DIAL_AFTER_JOINING_MS : FIRST_DIAL_MS;
    [this.primary, this.nextDial] = [node, now + between(leastMs, mostMs)];
  }

  /** Whether the client should move to its standby although its connection works. */
  isTimeToReturnHome(now: number): boolean {
    return now >= this.returnHomeAt;
  }

  /** Hands the standby over, for the client to move to it. */
  take(now: number): OpenConnection | null {
    const { ready } = this;
    if (!ready) return null;
    if (this.isHome(ready)) this.returnedHomeAt = now;
    this.ready = null;
    this.closeAll();
    this.nextDial = now + between(...FIRST_DIAL_MS);
    return ready;
  }

  /** Closes every connection, and dials none until the next welcome. */
  closeAll(): void {
    for (const conn of [this.ready, this.attempt]) conn?.connection.close();
    [this.ready, this.attempt] = [null, null];
    [this.nextDial, this.returnHomeAt, this.retryMs] = [Infinity, Infinity, RETRY_MS_MIN];
  }

  tick(now: number): void {
    for (const conn of [this.ready, this.attempt]) {
      if (conn?.awaitsAnswer && now >= conn.askedAt + ANSWER_TIMEOUT_MS) this.drop(conn);
    }
    const { ready } = this;
    if (ready && now >= ready.askedAt + PING_EVERY_MS) {
      [ready.askedAt, ready.awaitsAnswer] = [now, true];
      ready.connection.send({ kind: "ping", token: 0 });
    }
    if (this.attempt || now < this.nextDial) return;
    const edge = this.betterEdges().find((edge) => now >= edge.notBefore);
    if (edge) this.dial(edge, now);
  }

  /**
   * The edges that are worth dialling, best first: home, and then those that follow the primary in
   * the pass. The list stops short of the standby that there is.
   */
  private betterEdges(): Candidate[] {
    const at = this.edges.findIndex(({ node }) => node === this.primary);
    if (at < 0) return [];
    const [home, ...before] = this.edges.slice(0, at);
    const others = this.owner.isPlayer ? [...this.edges.slice(at + 1), ...before] : [];
    const edges = home ? [home, ...others] : others;
    const readyAt = edges.findIndex(({ node }) => node === this.ready?.node);
    return readyAt < 0 ? edges : edges.slice(0, readyAt);
  }

  private dial({ node, url }: Candidate, now: number): void {
    const connection = new Connection(this.owner.dial, url, {
      opened: () => {
        conn.askedAt = performance.now();
        connection.send({ kind: "standby", version: VERSION, ticket: this.owner.ticket() });
      },
      heard: () => {},
      message: (message) => this.read(conn, message),
      lost: () => this.drop(conn),
    });
    const conn = { node, url, connection, roundTripMs: null, askedAt: now, awaitsAnswer: true };
    this.attempt = conn;
  }

  private read(conn: StandbyConnection, message: ServerMessage): void {
    if (message.kind === "turn") this.owner.turn(message.bytes);
    else if (message.kind === "alive" || message.kind === "pong") this.answered(conn);
    // A `bye` here is never final: the edge may be full, or too old to know of standbys.
    else this.drop(conn);
  }

  private answered(conn: StandbyConnection): void {
    if (!conn.awaitsAnswer) return;
    const now = performance.now();
    conn.roundTripMs = Math.min(conn.roundTripMs ?? Infinity, now - conn.askedAt);
    conn.awaitsAnswer = false;
    if (conn !== this.attempt) return;
    this.ready?.connection.close();
    [this.ready, this.attempt] = [conn, null];
    const earliest = Math.max(now, this.returnedHomeAt + RETURN_HOME_AGAIN_MS);
    this.returnHomeAt = this.isHome(conn) ? earliest + between(...RETURN_HOME_MS) : Infinity;
  }

  /** Gives up a connection that has closed, been refused or gone silent. */
  private drop(conn: StandbyConnection): void {
    const now = performance.now();
    conn.connection.close();
    if (conn === this.attempt) this.attempt = null;
    else [this.ready, this.returnHomeAt, this.retryMs] = [null, Infinity, RETRY_MS_MIN];
    this.nextDial = now + between(this.retryMs / 2, this.retryMs);
    this.retryMs = Math.min(2 * this.retryMs, RETRY_MS_MAX);
    // The next dial goes to another edge, if there is one.
    const edge = this.edges.find(({ node }) => node === conn.node);
    if (edge) edge.notBefore = now + RETRY_MS_MAX / 2;
  }

  private isHome(conn: StandbyConnection): boolean {
    return conn.node === this.edges[0]?.node;
  }
}

/** A random number from `least` to `most`. */
function between(least: number, most: number): number {
  return least + Math.random() * (most - least);
}
