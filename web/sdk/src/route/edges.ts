// The edges that may be dialled: whose turn it is, how long each is left alone, and which refuse us.

import type { EdgeAddress } from "../messages.js";

export const EDGES_MAX = 16;
const BACKOFF_MS_MIN = 50;
const BACKOFF_MS_MAX = 750;
/** An edge that says it is overloaded is left alone for one to three times this. */
const OVERLOADED_MS = 500;
/**
 * After one edge rejects the ticket, the others have this long to accept it before the client
 * fails. A single edge may have a wrong clock or an old key.
 */
const REJECTION_GRACE_MS = 10_000;

/** An edge that may be dialled, with its retry state. */
interface Candidate {
  node: number;
  url: string;
  notBefore: number;
  backoffMs: number;
  /** Whether this edge has rejected the client for a reason that retrying will not fix. */
  rejected: boolean;
}

export class Edges {
  private list: Candidate[] = [];
  /** Where the rotation goes on. */
  private next = 0;
  private firstRejection: number | null = null;

  get isEmpty(): boolean {
    return this.list.length === 0;
  }

  /** Puts `addresses` ahead of the edges already known, and clears every backoff and rejection. */
  prefer(addresses: EdgeAddress[]): void {
    const given = addresses.flatMap(({ node, websocket: url }) => (url ? [{ node, url }] : []));
    const known = this.list.filter((edge) => given.every(({ node }) => node !== edge.node));
    const fresh = { notBefore: 0, backoffMs: BACKOFF_MS_MIN, rejected: false };
    this.list = [...given, ...known].slice(0, EDGES_MAX).map((edge) => ({ ...edge, ...fresh }));
    [this.next, this.firstRejection] = [0, null];
  }

  /** The next edge in the rotation that is ready and not `busy`. Those that are `down` come last. */
  choose(now: number, busy: number[], down: number[]): Candidate | undefined {
    const rotation = [...this.list.slice(this.next), ...this.list.slice(0, this.next)];
    const ready = rotation.filter(
      ({ node, notBefore }) => now >= notBefore && !busy.includes(node),
    );
    return ready.find(({ node }) => !down.includes(node)) ?? ready[0];
  }

  dialed(edge: Candidate): void {
    this.next = this.list.indexOf(edge) + 1;
  }

  welcomed(node: number): void {
    this.next = this.list.findIndex((edge) => edge.node === node) + 1;
    for (const edge of this.list) edge.rejected = false;
    this.firstRejection = null;
  }

  /** Backs off from an edge whose connection has failed. The wait counts from when that was dialled. */
  failed(node: number, dialed: number): void {
    const edge = this.find(node);
    if (!edge) return;
    edge.notBefore = dialed + edge.backoffMs * (0.5 + Math.random() / 2);
    edge.backoffMs = Math.min(2 * edge.backoffMs, BACKOFF_MS_MAX);
  }

  resetBackoff(): void {
    for (const edge of this.list) edge.backoffMs = BACKOFF_MS_MIN;
  }

  overloaded(now: number, node: number): void {
    const edge = this.find(node);
    if (edge) edge.notBefore = now + OVERLOADED_MS * (1 + 2 * Math.random());
  }

  /** Notes a rejection that retrying will not fix. Returns whether no other edge is worth waiting for. */
  rejected(now: number, node: number, allowanceMs: number): boolean {
    const edge = this.find(node);
    if (edge) edge.rejected = true;
    this.firstRejection ??= now;
    return (
      this.list.every(({ rejected }) => rejected) ||
      now >= this.firstRejection + REJECTION_GRACE_MS + allowanceMs
    );
  }

  /** Makes `node` the next to be dialled, at once. Returns whether it is known. */
  returnTo(node: number): boolean {
    const edge = this.find(node);
    if (edge) [this.next, edge.notBefore] = [this.list.indexOf(edge), 0];
    return edge !== undefined;
  }

  check(): void {
    console.assert(this.next <= this.list.length, "the rotation is within the list");
    console.assert(
      this.firstRejection !== null || !this.list.some(({ rejected }) => rejected),
      "a rejection has begun the grace",
    );
  }

  private find(node: number): Candidate | undefined {
    return this.list.find((edge) => edge.node === node);
  }
}
