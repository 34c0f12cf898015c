// Keeps a second, idle connection to an edge on another machine.
//
// Nearly all of a cold failover is waiting and handshakes. A standby has done its handshakes in
// advance, so it can carry turns one round trip after they are missed. This module only keeps the
// connection up. `hedge.ts` decides when to use it, and `route.ts` when to move to it.
//
// It also spreads clients out again after a failure. The first edge of the pass is the client's
// home. A client that is elsewhere puts its standby there once it can, and then moves back.

import { Connection, type Dial } from "./connection.js";
import { SPEAKS_VERSION_2, versionFor, type EdgeAddress, type ServerMessage } from "./messages.js";
import { shareAnAddress } from "./path.js";
import { EDGES_MAX, type OpenConnection } from "./route.js";

/**
 * How long after a welcome, or the loss of a standby, the next is dialled. Tens of thousands of
 * clients may need one at once, and their handshakes should not come together.
 */
const DIAL_AFTER_MS = [1000, 10_000] as const;
/**
 * That wait doubles with each standby in a row that an edge other than home fails to accept, up to
 * this many times. A cell that is too busy to accept any is then asked less often.
 */
const DIAL_DOUBLINGS_MAX = 2;
/**
 * How long an edge is left alone once it has gone silent, or has refused or closed a connection.
 * It is dead or overloaded, and either way a crowd's handshakes would only do harm.
 */
const LEAVE_ALONE_MS = [15_000, 35_000] as const;
/**
 * How long an edge has to accept a standby, or to answer its `ping`. A long path adds to it, and it
 * doubles along with the wait above.
 */
const ANSWER_TIMEOUT_MS = 3000;
/** An edge closes a standby that is silent for three times this. */
const PING_EVERY_MS = 5000;
/** How long a standby at home must have worked before the client moves there. */
const RETURN_HOME_MS = [5000, 20_000] as const;
/** Home is not keeping up if it answers a `ping` this much more slowly than it has before. */
const SLOW_ANSWER_MS = 150;
/** The least time between two returns, in case home accepts standbys but cannot serve the match. */
const RETURN_HOME_AGAIN_MS = 30_000;

interface Candidate {
  node: number;
  url: string;
  notBefore: number;
}

/** One standby connection, whether or not its edge has accepted it yet. */
interface StandbyConnection extends OpenConnection {
  isOpen: boolean;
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
  /** Takes a turn that was fetched or pushed. If it throws `Malformed`, the standby is dropped. */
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
  private doublings = 0;
  /** It is drawn once, so failed edges take turns. */
  private readonly leaveAloneMs = between(...LEAVE_ALONE_MS);
  private returnHomeAt = Infinity;
  /** Whether the client is moving home at a time of its own choosing, and so not in a crowd. */
  private isReturning = false;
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
    // Unless the client has come home, it has left the other edge because that failed.
    if (!this.isHome(node)) this.leaveAlone(now, this.primary);
    [this.primary, this.nextDial] = [node, now + between(...DIAL_AFTER_MS)];
    if (this.isReturning && this.isHome(node)) this.nextDial = now;
    this.isReturning = false;
    for (const conn of [this.ready, this.attempt]) if (conn?.isOpen) this.namePrimary(conn);
  }

  /** Whether the client should move to its standby although its connection works. */
  isTimeToReturnHome(now: number): boolean {
    return now >= this.returnHomeAt;
  }

  /** Hands the standby over, for the client to move to it. */
  take(now: number): OpenConnection | null {
    const { ready } = this;
    if (!ready) return null;
    this.isReturning = this.isTimeToReturnHome(now);
    if (this.isHome(ready.node)) this.returnedHomeAt = now;
    this.ready = null;
    this.closeAll();
    this.nextDial = now + between(...DIAL_AFTER_MS);
    return ready;
  }

  /** Closes every connection, and dials none until the next welcome. */
  closeAll(): void {
    for (const conn of [this.ready, this.attempt]) conn?.connection.close();
    [this.ready, this.attempt] = [null, null];
    [this.nextDial, this.returnHomeAt] = [Infinity, Infinity];
  }

  /** Gives up an attempt that would keep a connection to `url` from opening. */
  makeWayFor(url: string): void {
    const { attempt } = this;
    if (!attempt || attempt.isOpen || !shareAnAddress(attempt.url, url)) return;
    attempt.connection.close();
    [this.attempt, this.nextDial] = [null, performance.now() + between(...DIAL_AFTER_MS)];
  }

  /** `allowanceMs` is what the path adds to each wait. */
  tick(now: number, allowanceMs: number): void {
    for (const conn of [this.ready, this.attempt]) {
      const timeoutMs = ANSWER_TIMEOUT_MS * 2 ** (conn === this.attempt ? this.doublings : 0);
      if (conn?.awaitsAnswer && now >= conn.askedAt + timeoutMs + allowanceMs) this.drop(conn);
    }
    const { ready } = this;
    if (ready && !ready.awaitsAnswer && now >= ready.askedAt + PING_EVERY_MS) {
      [ready.askedAt, ready.awaitsAnswer] = [now, true];
      ready.connection.send({ kind: "ping", token: 0 });
    }
    if (this.attempt || now < this.nextDial) return;
    const edge = this.betterEdges().find((edge) => now >= edge.notBefore);
    if (edge) this.dial(edge, now);
  }

  /**
   * The edges that are worth dialling, best first: home, and then those that follow the primary in
   * the pass. Only home is better than a standby that works.
   */
  private betterEdges(): Candidate[] {
    const at = this.edges.findIndex(({ node }) => node === this.primary);
    if (at < 0) return [];
    const [home, ...before] = this.edges.slice(0, at);
    const needsOne = this.owner.isPlayer && !this.ready;
    const others = needsOne ? [...this.edges.slice(at + 1), ...before] : [];
    const edges = home ? [home, ...others] : others;
    const readyAt = edges.findIndex(({ node }) => node === this.ready?.node);
    return readyAt < 0 ? edges : edges.slice(0, readyAt);
  }

  private dial({ node, url }: Candidate, now: number): void {
    const connection = new Connection(this.owner.dial, url, {
      opened: () => {
        [conn.askedAt, conn.isOpen] = [performance.now(), true];
        const kind = this.isHome(node) ? "return" : "standby";
        const ticket = this.owner.ticket();
        connection.send({ kind, version: versionFor(ticket), ticket });
        if (this.owner.isPlayer && versionFor(ticket) === 1)
          connection.send({ kind: "ping", token: SPEAKS_VERSION_2 });
        this.namePrimary(conn);
      },
      heard: () => {},
      message: (message) => this.read(conn, message),
      lost: () => this.drop(conn),
    });
    const state = { isOpen: false, askedAt: now, awaitsAnswer: true };
    const conn = { node, url, connection, roundTripMs: null, ...state };
    this.attempt = conn;
  }

  /** Asks a player's standby to push turns if the hosts come to suspect the primary's node. */
  private namePrimary({ connection }: StandbyConnection): void {
    const { primary } = this;
    if (this.owner.isPlayer && primary !== null) connection.send({ kind: "watch", primary });
  }

  private read(conn: StandbyConnection, message: ServerMessage): void {
    if (message.kind === "turn") this.owner.turn(message.bytes);
    else if (message.kind === "alive" || message.kind === "pong") this.answered(conn);
    else if (message.kind === "bye" && message.why === "overloaded") this.crowdedOut(conn);
    // A `bye` here is never final: the edge may be full, or too old to know of standbys.
    else this.drop(conn);
  }

  private answered(conn: StandbyConnection): void {
    if (!conn.awaitsAnswer) return;
    const now = performance.now();
    conn.roundTripMs = Math.min(conn.roundTripMs ?? Infinity, now - conn.askedAt);
    conn.awaitsAnswer = false;
    if (now - conn.askedAt >= conn.roundTripMs + SLOW_ANSWER_MS) {
      this.returnHomeAt = Math.max(this.returnHomeAt, now + between(...RETURN_HOME_MS));
    }
    if (conn !== this.attempt) return;
    this.ready?.connection.close();
    [this.ready, this.attempt, this.doublings] = [conn, null, 0];
    const earliest = Math.max(now, this.returnedHomeAt + RETURN_HOME_AGAIN_MS);
    this.returnHomeAt = this.isHome(conn.node) ? earliest + between(...RETURN_HOME_MS) : Infinity;
  }

  /** Gives up a connection that has closed, been refused or gone silent. */
  private drop(conn: StandbyConnection): void {
    const now = performance.now();
    conn.connection.close();
    this.nextDial = now + between(...DIAL_AFTER_MS) * 2 ** this.doublings;
    if (conn === this.attempt && !this.isHome(conn.node))
      this.doublings = Math.min(this.doublings + 1, DIAL_DOUBLINGS_MAX);
    if (conn === this.attempt) this.attempt = null;
    else [this.ready, this.returnHomeAt] = [null, Infinity];
    this.leaveAlone(now, conn.node);
  }

  /**
   * Gives up a connection that its edge has no room for. The others are probably as full, and each
   * would learn that this is only a standby after it had paid for the handshake.
   */
  private crowdedOut(conn: StandbyConnection): void {
    this.drop(conn);
    if (!this.isHome(conn.node))
      this.nextDial = performance.now() + between(...DIAL_AFTER_MS) * 2 ** DIAL_DOUBLINGS_MAX;
  }

  private leaveAlone(now: number, node: number | null): void {
    const edge = this.edges.find((edge) => edge.node === node);
    if (edge) edge.notBefore = now + this.leaveAloneMs;
  }

  private isHome(node: number): boolean {
    return node === this.edges[0]?.node;
  }
}

/** A random number from `least` to `most`. */
function between(least: number, most: number): number {
  return least + Math.random() * (most - least);
}
