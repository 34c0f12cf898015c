// What a player has to say, kept until it can no longer need saying again.
//
// A new connection starts from nothing: it gets every unsaved input in order, the recent reports,
// and the standing wishes. The room ignores what it already has.

import { INPUT_BYTES_MAX, WINDOW_BYTES, WINDOW_INPUTS } from "./limits.js";
import type { Action, ClientMessage, Refusal } from "./messages.js";
import { SendError, type Notify } from "./notice.js";
import { equalBytes } from "./postcard.js";
import type { Input } from "./turn.js";

/** One window on its way, and three more waiting here. */
const BACKLOG_WINDOWS = 4;
/** A report has no acknowledgement. It counts as saved once turns have flowed this long after it. */
const REPORT_DOUBT_MS = 3000;
/** Longer than any period. A turn this late may be older than a report, so the flow begins anew. */
const STALL_MS = 1500;
/** `REPORT_DOUBT_MS` at 60 reports a second, and some over. */
const REPORTS_MAX = 256;
const RETRY_REFUSED_MS = 200;

export type Send = (message: ClientMessage) => void;

interface Pending {
  seq: number;
  payload: Uint8Array;
  /** What has become of it on this connection. */
  state: "unsent" | "sent" | "refused";
}

type Wish = "ready" | "want_pause" | "finish" | "leave";

export class Outbox {
  private nextSeq = 0;
  private inputs: Pending[] = [];
  private retryAt: number | null = null;
  private lastTurnAt = 0;
  private flowingSince = 0;
  private reports: { action: Action; due: number; sentAt: number | null }[] = [];
  private readonly wishes = new Map<Wish, { action: Action; sent: boolean }>();

  constructor(private readonly notify: Notify) {}

  get inputsWaiting(): number {
    return this.inputs.length;
  }

  get isLeaving(): boolean {
    return this.wishes.has("leave");
  }

  numberFrom(seq: number): void {
    this.nextSeq = Math.max(this.nextSeq, seq);
  }

  pushInput(payload: Uint8Array): number {
    if (payload.length > INPUT_BYTES_MAX) throw new SendError("too_large");
    if (this.nextSeq >= 2 ** 32) throw new SendError("over");
    const bytes = this.inputs.reduce((sum, input) => sum + input.payload.length, payload.length);
    const full = this.inputs.length >= BACKLOG_WINDOWS * WINDOW_INPUTS;
    if (full || bytes > BACKLOG_WINDOWS * WINDOW_BYTES) throw new SendError("backlog");
    // A copy, since the game may reuse its buffer before this is sent for the last time.
    this.inputs.push({ seq: this.nextSeq, payload: Uint8Array.from(payload), state: "unsent" });
    return this.nextSeq++;
  }

  /** It leaves with the next input, which saves a packet, or at `due`. */
  pushReport(action: Action, due: number): void {
    if (this.reports.push({ action, due, sentAt: null }) > REPORTS_MAX) this.reports.shift();
  }

  wish(action: Action & { kind: Wish }): void {
    // A game may say `finish` on every frame from then on.
    if (action.kind !== "want_pause" && this.wishes.has(action.kind)) return;
    this.wishes.set(action.kind, { action, sent: false });
  }

  /** Sent again after a failover, a wish that was granted would be a new one. */
  granted(paused: boolean): void {
    const wish = this.wishes.get("want_pause")?.action;
    if (wish?.kind === "want_pause" && wish.pause === paused) this.wishes.delete("want_pause");
  }

  /** A new connection has heard none of it. */
  rewind(): void {
    this.retryAt = null;
    for (const input of this.inputs) input.state = "unsent";
    for (const report of this.reports) [report.due, report.sentAt] = [0, null];
    for (const wish of this.wishes.values()) wish.sent = false;
  }

  /** A turn that is no catch-up has arrived, so this connection leads to the room. */
  turnArrived(now: number): void {
    if (now - this.lastTurnAt > STALL_MS) this.flowingSince = now;
    this.lastTurnAt = now;
    if (now < this.flowingSince + REPORT_DOUBT_MS) return;
    this.reports = this.reports.filter(({ sentAt }) => now < (sentAt ?? now) + REPORT_DOUBT_MS);
  }

  /** A turn holds this input of our seat. Inputs land in order, so it settles all before it too. */
  settle(landed: Input): void {
    this.numberFrom(landed.seq + 1);
    while (this.inputs[0] && this.inputs[0].seq <= landed.seq) {
      const { seq, payload } = this.inputs.shift()!;
      const saved = seq === landed.seq && equalBytes(payload, landed.payload);
      this.notify({ kind: saved ? "input_saved" : "input_lost", seq });
    }
  }

  /** The last turn has arrived. */
  abandon(): void {
    for (const { seq } of this.inputs.splice(0)) this.notify({ kind: "input_lost", seq });
  }

  /** The input stays: a copy that went through another edge may still land. */
  refused(now: number, seq: number, why: Refusal): void {
    const input = this.inputs.find((input) => input.seq === seq && input.state === "sent");
    if (!input) return;
    input.state = "refused";
    this.notify({ kind: "input_refused", seq, why });
    if (why === "window_full") this.retryAt ??= now + RETRY_REFUSED_MS;
  }

  flush(now: number, send: Send): void {
    if (this.retryAt !== null && now >= this.retryAt) this.takeBackRefused();
    const spoke = this.retryAt === null && this.flushInputs(send);
    const wishes = [...this.wishes.values()].filter(({ sent }) => !sent);
    const reports = this.reports.filter(({ sentAt }) => sentAt === null);
    if (!spoke && wishes.length === 0 && reports.every(({ due }) => now < due)) return;
    for (const report of reports) {
      send(report.action);
      report.sentAt = now;
    }
    const inputsHeld = this.inputs.at(-1)?.state === "unsent";
    for (const wish of wishes) {
      // These two may end the seat's play, so they must not overtake an input.
      if (inputsHeld && (wish.action.kind === "finish" || wish.action.kind === "leave")) continue;
      send(wish.action);
      wish.sent = true;
    }
  }

  /** Only the newest can go again: any other would come after a later one. */
  private takeBackRefused(): void {
    this.retryAt = null;
    const lastSent = this.inputs.findLastIndex(({ state }) => state === "sent");
    for (const input of this.inputs.slice(lastSent + 1)) input.state = "unsent";
  }

  private flushInputs(send: Send): boolean {
    let [bytes, spoke] = [0, false];
    for (const input of this.inputs.slice(0, WINDOW_INPUTS)) {
      bytes += input.payload.length;
      if (bytes > WINDOW_BYTES) break;
      if (input.state !== "unsent") continue;
      send({ kind: "input", seq: input.seq, payload: input.payload });
      [input.state, spoke] = ["sent", true];
    }
    return spoke;
  }
}
