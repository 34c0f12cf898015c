// Which edge to talk to, and when to give up on one.
//
// A dead machine sends no reset, and a frozen one even accepts connections. So the route acts on
// silence, races the pass's edges with a stagger, and keeps the old connection until a new one is
// welcomed: a false alarm then costs no turn.

import { Connection, type Dial } from "./connection.js";
import { isTemporary, VERSION } from "./messages.js";
import type { EdgeAddress, Farewell, ServerMessage, Start } from "./messages.js";
import { Failure, type Notify } from "./notice.js";

const STAGGER_MS = 250;
/** An edge that answers but cannot welcome is waiting out an election. Others would do the same. */
const ELECTION_MS = 1500;
/** Long enough for TCP, TLS and the upgrade on a slow path. Other edges are tried meanwhile. */
const PATIENCE_MS = 4000;
const BACKOFF_MS_MIN = 50;
const BACKOFF_MS_MAX = 750;
/** One edge may have a wrong clock or an old key, so the others get this long to overrule it. */
const APPEAL_MS = 10_000;
/** For this long after a start, a `hello` of the page before a reload may still be on its way. */
const INHERITANCE_MS = 30_000;
const STRAYS_MAX = 8;
/** No connection outlives an outage this long, so no `hello` is on its way for longer. */
const STRAY_LIFE_MS = 600_000;
const EDGES_MAX = 16;
const SLACK_MS_MIN = 50;
const SLACK_PART_MS_MAX = 300;

interface Candidate {
  node: number;
  url: string;
  notBefore: number;
  backoffMs: number;
  /** It has turned this client away for a reason that time will not mend. */
  dismissed: boolean;
}

export interface Leg {
  node: number;
  url: string;
  connection: Connection;
  /** What its `hello` asked for, once that is sent. */
  start: Start | null;
  dialed: number;
  greeted: number;
  heard: number;
  roundTripMs: number | null;
  /** Its edge has said `move`. */
  leaving: boolean;
}

export interface Rider {
  dial: Dial;
  notify: Notify;
  hello(): { ticket: string; start: Start };
  message(leg: Leg, message: ServerMessage): void;
}

export class Route {
  /** The connection that was welcomed last. */
  current: Leg | null = null;
  /** Why a connection or an attempt last failed. */
  lastError: Error | null = null;
  /** At most one for each edge. */
  private attempts: Leg[] = [];
  private edges: Candidate[] = [];
  private nextEdge = 0;
  private nextDial = 0;
  /** When `hello`s were abandoned. Each may yet arrive, and displace this very client. */
  private strays: number[] = [];
  private inheritsUntil = performance.now() + INHERITANCE_MS;
  private firstDismissal: number | null = null;
  private silenceMs = 0;
  private jitterMs = 0;
  private interrupted = false;

  constructor(private readonly rider: Rider) {}

  get hasEdges(): boolean {
    return this.edges.length > 0;
  }

  /** Puts `addresses` ahead of those already known, and forgives them all. */
  prefer(addresses: EdgeAddress[]): void {
    const given = addresses.flatMap(({ node, websocket: url }) => (url ? [{ node, url }] : []));
    const known = this.edges.filter((edge) => given.every(({ node }) => node !== edge.node));
    const fresh = { notBefore: 0, backoffMs: BACKOFF_MS_MIN, dismissed: false };
    this.edges = [...given, ...known].slice(0, EDGES_MAX).map((edge) => ({ ...edge, ...fresh }));
    [this.nextEdge, this.firstDismissal] = [0, null];
  }

  /** An attempt has been welcomed: it becomes the only connection. */
  adopt(leg: Leg, silenceMs: number): void {
    this.attempts = this.attempts.filter((attempt) => attempt !== leg);
    this.closeAll();
    this.nextEdge = this.edges.findIndex((edge) => edge.node === leg.node) + 1;
    for (const edge of this.edges) edge.dismissed = false;
    [this.current, this.silenceMs] = [leg, silenceMs];
    [this.firstDismissal, this.interrupted] = [null, false];
  }

  /** A live turn has come, so whatever trouble there was is over. */
  progressed(jitterMs: number): void {
    this.jitterMs = jitterMs;
    for (const edge of this.edges) edge.backoffMs = BACKOFF_MS_MIN;
  }

  moved(leg: Leg, addresses: EdgeAddress[]): void {
    this.prefer(addresses);
    if (leg === this.current) leg.leaving = true;
    else this.drop(leg, "the edge is about to stop");
  }

  /** Returns whether the farewell is final. */
  dismissed(leg: Leg, why: Farewell): boolean {
    const [now, wasCurrent] = [performance.now(), leg === this.current];
    this.drop(leg, new Failure(why).message);
    if (why === "displaced") return wasCurrent && this.attempts.length === 0 && !this.blameAStray();
    if (isTemporary(why) || (this.current && now < this.due(this.current))) return false;
    for (const edge of this.edges) edge.dismissed ||= edge.node === leg.node;
    this.firstDismissal ??= now;
    return (
      (wasCurrent && why === "malformed") ||
      this.edges.every((edge) => edge.dismissed) ||
      now >= this.firstDismissal + APPEAL_MS
    );
  }

  closeAll(): void {
    for (const leg of this.attempts) this.abandon(leg);
    this.current?.connection.close();
    [this.current, this.nextDial] = [null, 0];
  }

  tick(): void {
    const now = performance.now();
    for (const leg of this.attempts)
      if (now >= leg.heard + PATIENCE_MS) this.drop(leg, "no answer came");
    const { current } = this;
    const silent = current !== null && now >= this.due(current);
    if (silent) {
      if (!this.interrupted) this.lastError = new Error(`${current.url}: the edge went silent`);
      this.interrupt();
    } else if (current && this.interrupted && this.attempts.length === 0) {
      this.interrupted = false;
      this.rider.notify({ kind: "connected", node: current.node, again: true });
    }
    if ((current && !current.leaving && !silent) || now < this.nextDial) return;
    // Once a leaving connection is silent, its edge may have stopped unheard and come back.
    const busy =
      current?.leaving && !this.interrupted ? [...this.attempts, current] : this.attempts;
    const rotation = [...this.edges.slice(this.nextEdge), ...this.edges.slice(0, this.nextEdge)];
    const isFree = (edge: Candidate) => busy.every((leg) => leg.node !== edge.node);
    const edge = rotation.find((edge) => now >= edge.notBefore && isFree(edge));
    if (edge) this.dial(edge, now);
  }

  private dial(edge: Candidate, now: number): void {
    const connection = new Connection(this.rider.dial, edge.url, {
      opened: () => this.greet(leg),
      heard: () => this.heard(leg),
      message: (message) => this.rider.message(leg, message),
      lost: (why) => this.drop(leg, why),
    });
    const times = { dialed: now, greeted: now, heard: now, roundTripMs: null };
    const leg: Leg = {
      node: edge.node,
      url: edge.url,
      connection,
      start: null,
      leaving: false,
      ...times,
    };
    this.attempts.push(leg);
    [this.nextEdge, this.nextDial] = [this.edges.indexOf(edge) + 1, now + STAGGER_MS];
  }

  private greet(leg: Leg): void {
    const { ticket, start } = this.rider.hello();
    leg.start = start;
    leg.greeted = leg.heard = performance.now();
    leg.connection.send({ kind: "hello", version: VERSION, ticket, start });
  }

  private heard(leg: Leg): void {
    const now = (leg.heard = performance.now());
    if (leg === this.current) return;
    leg.roundTripMs ??= now - leg.greeted;
    const wait = Math.min(now + 2 * STAGGER_MS, leg.dialed + ELECTION_MS);
    this.nextDial = Math.max(this.nextDial, wait);
  }

  private drop(leg: Leg, why: string): void {
    this.lastError = new Error(`${leg.url}: ${why}`);
    if (leg === this.current) {
      leg.connection.close();
      this.current = null;
    } else {
      this.abandon(leg);
    }
    if (!this.current) this.interrupt();
    if (this.attempts.length === 0) this.nextDial = 0;
    const edge = this.edges.find(({ node }) => node === leg.node);
    if (!edge) return;
    edge.notBefore = leg.dialed + edge.backoffMs * (0.5 + Math.random() / 2);
    edge.backoffMs = Math.min(2 * edge.backoffMs, BACKOFF_MS_MAX);
  }

  private abandon(attempt: Leg): void {
    attempt.connection.close();
    this.attempts = this.attempts.filter((leg) => leg !== attempt);
    if (attempt.start) this.strays = [...this.strays, performance.now()].slice(-STRAYS_MAX);
  }

  /** Each stray explains one displacement, so two real rivals cannot fight for ever. */
  private blameAStray(): boolean {
    const now = performance.now();
    if (now < (this.strays.pop() ?? -Infinity) + STRAY_LIFE_MS) return true;
    const inherited = now < this.inheritsUntil;
    this.inheritsUntil = 0;
    return inherited;
  }

  private interrupt(): void {
    if (!this.interrupted) this.rider.notify({ kind: "interrupted" });
    this.interrupted = true;
  }

  /** When `leg` will have been silent for too long. */
  private due(leg: Leg): number {
    const path = Math.min(leg.roundTripMs ?? 0, SLACK_PART_MS_MAX);
    const jitter = Math.min(4 * this.jitterMs, SLACK_PART_MS_MAX);
    return leg.heard + this.silenceMs + SLACK_MS_MIN + path + jitter;
  }
}
