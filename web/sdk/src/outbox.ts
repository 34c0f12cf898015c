// The messages that a player has to send, each kept until it can no longer need resending.
//
// There are three kinds: inputs, hash reports, and intents such as "I am ready". A new connection
// is sent the recent reports, every unsaved input in order and all intents. The room ignores
// duplicates.

import { INPUT_BYTES_MAX, WINDOW_BYTES, WINDOW_INPUTS, WINDOW_REPORTS } from "./limits.js";
import type { Action, ClientMessage, Refusal } from "./messages.js";
import { SendError, type Notify } from "./notice.js";
import { equalBytes } from "./postcard.js";
import type { Input } from "./turn.js";

/** The outbox holds this many send windows of inputs: one in flight, and the rest waiting. */
const BACKLOG_WINDOWS = 4;
/**
 * A report is never acknowledged. It is resent after a reconnect until turns have kept arriving for
 * this long after it was sent, by which time the room must have saved it.
 */
const REPORT_RESEND_WINDOW_MS = 3000;
/**
 * A gap between turns that counts as a stall, being longer than any period. Turns that arrive after
 * a stall may have been made before a report was sent, so they do not show that it was saved.
 */
const STALL_MS = 1500;
/**
 * Beyond this many, a report is also forgotten once an input that was sent after it is saved. A
 * client whose connections never last the resend window would otherwise resend ever more.
 */
const REPORTS_RECENT = 256;
const RETRY_REFUSED_MS = 200;

export type Send = (message: ClientMessage) => void;

interface Pending {
  seq: number;
  payload: Uint8Array;
  /** What has happened to this input on the current connection. */
  state: "unsent" | "sent" | "refused";
  /** When it was last sent, unless the standby has been sent a copy too. */
  unhedgedSince: number | null;
}

type Report = Action & { kind: "report" | "vouch" };

interface QueuedReport {
  action: Report;
  due: number;
  sentAt: number | null;
  /** The number that the next input had when this was last sent. */
  nextSeq: number;
  /** Whether the standby has been sent a copy too. */
  isHedged: boolean;
}

/** A standing statement by the player, which is sent again on every new connection. */
type Intent = "ready" | "want_pause" | "outcome" | "finish" | "leave";

export class Outbox {
  private nextSeq = 0;
  private inputs: Pending[] = [];
  /**
   * The saved inputs that only the standby has brought so far. The first edge may not have their
   * turns yet, and until then still counts them against the window.
   */
  private savedAhead: { turn: number; length: number }[] = [];
  private retryAt: number | null = null;
  private lastTurnAt = 0;
  private flowingSince = 0;
  private reports: QueuedReport[] = [];
  private readonly intents = new Map<Intent, { action: ClientMessage; sent: boolean }>();

  constructor(private readonly notify: Notify) {}

  get inputsWaiting(): number {
    return this.inputs.length;
  }

  get isLeaving(): boolean {
    return this.intents.has("leave");
  }

  /** When the oldest input that only the first connection has was sent, or `Infinity`. */
  get oldestUnhedgedSentAt(): number {
    return this.inputs.find((input) => input.unhedgedSince !== null)?.unhedgedSince ?? Infinity;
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
    const copy = Uint8Array.from(payload);
    this.inputs.push({ seq: this.nextSeq, payload: copy, state: "unsent", unhedgedSince: null });
    return this.nextSeq++;
  }

  /** Queues a report. It is sent with the next input, which saves a packet, or else at `due`. */
  pushReport(action: Report, due: number): void {
    this.reports.push({ action, due, sentAt: null, nextSeq: Infinity, isHedged: false });
    if (this.reports.length > WINDOW_REPORTS) this.reports.shift();
  }

  setIntent(action: ClientMessage & { kind: Intent }): void {
    // A game may call `finish` on every frame, and the repeats need not be sent.
    if (action.kind !== "want_pause" && this.intents.has(action.kind)) return;
    this.intents.set(action.kind, { action, sent: false });
  }

  /**
   * Forgets a pause vote that has taken effect. If it were resent after a failover, the room would
   * take it for a new vote.
   */
  granted(paused: boolean): void {
    const intent = this.intents.get("want_pause")?.action;
    if (intent?.kind === "want_pause" && intent.pause === paused) this.intents.delete("want_pause");
  }

  /** Marks everything as unsent, for a new connection. */
  rewind(): void {
    [this.retryAt, this.savedAhead] = [null, []];
    for (const input of this.inputs) input.state = "unsent";
    for (const report of this.reports)
      [report.due, report.sentAt, report.isHedged] = [0, null, false];
    for (const intent of this.intents.values()) intent.sent = false;
  }

  /** Notes that the connection which carries the inputs has brought `turn`, new or not. */
  primaryDelivered(turn: number): void {
    this.savedAhead = this.savedAhead.filter((input) => input.turn > turn);
  }

  /** Notes the arrival of a live turn, which shows that the connection reaches the room. */
  turnArrived(now: number): void {
    if (now - this.lastTurnAt > STALL_MS) this.flowingSince = now;
    this.lastTurnAt = now;
    if (now < this.flowingSince + REPORT_RESEND_WINDOW_MS) return;
    this.reports = this.reports.filter(
      ({ sentAt }) => now < (sentAt ?? now) + REPORT_RESEND_WINDOW_MS,
    );
  }

  /**
   * Notes that a turn holds this input from our seat. Inputs are saved in order, so any earlier
   * input that is still waiting has been lost.
   */
  settle(turn: number, landed: Input): void {
    this.numberFrom(landed.seq + 1);
    while (this.inputs[0] && this.inputs[0].seq <= landed.seq) {
      const { seq, payload } = this.inputs.shift()!;
      this.savedAhead.push({ turn, length: payload.length });
      const saved = seq === landed.seq && equalBytes(payload, landed.payload);
      this.notify({ kind: saved ? "input_saved" : "input_lost", seq });
      while (saved && this.reports.length > REPORTS_RECENT && this.reports[0]!.nextSeq <= seq)
        this.reports.shift();
    }
  }

  /** Reports every waiting input as lost, because the match's last turn has arrived. */
  abandon(): void {
    for (const { seq } of this.inputs.splice(0)) this.notify({ kind: "input_lost", seq });
  }

  /**
   * Notes a refusal. The input is kept, because a copy sent through another edge may still be
   * saved.
   */
  refused(now: number, seq: number, why: Refusal): void {
    const input = this.inputs.find((input) => input.seq === seq && input.state === "sent");
    if (!input) return;
    input.state = "refused";
    this.notify({ kind: "input_refused", seq, why });
    if (why === "window_full") this.retryAt ??= now + RETRY_REFUSED_MS;
  }

  flush(now: number, send: Send): void {
    if (this.retryAt !== null && now >= this.retryAt) this.takeBackRefused();
    // Reports that are due go first. A connection that soon breaks might otherwise deliver only the
    // inputs, again and again, and a divergence would be flagged late.
    if (this.reports.some(({ sentAt, due }) => sentAt === null && now >= due))
      this.flushReports(now, send);
    const sentInput = this.retryAt === null && this.flushInputs(now, send);
    const intents = [...this.intents.values()].filter(({ sent }) => !sent);
    if (!sentInput && intents.length === 0) return;
    this.flushReports(now, send);
    const inputsHeld = this.inputs.at(-1)?.state === "unsent";
    for (const intent of intents) {
      // `finish` and `leave` may end the seat's play, so they must not overtake an input.
      if (inputsHeld && (intent.action.kind === "finish" || intent.action.kind === "leave"))
        continue;
      send(intent.action);
      intent.sent = true;
    }
  }

  /**
   * Sends the standby a copy of each input that only the first connection has. The recent reports
   * go first, or a player whose inputs all took this path could diverge without being flagged.
   */
  hedgeInputs(send: Send): void {
    if (this.oldestUnhedgedSentAt === Infinity) return;
    for (const report of this.reports) {
      if (report.sentAt === null || report.isHedged) continue;
      const { turn, hash } = report.action.kind === "vouch" ? report.action.claim : report.action;
      send({ kind: "report", turn, hash });
      report.isHedged = true;
    }
    for (const input of this.inputs.filter((input) => input.unhedgedSince !== null)) {
      send({ kind: "input", seq: input.seq, payload: input.payload });
      input.unhedgedSince = null;
    }
  }

  /**
   * Marks refused inputs for resending. Only those after the last sent input qualify, since any
   * other would arrive out of order.
   */
  private takeBackRefused(): void {
    this.retryAt = null;
    const lastSent = this.inputs.findLastIndex(({ state }) => state === "sent");
    for (const input of this.inputs.slice(lastSent + 1)) input.state = "unsent";
  }

  private flushReports(now: number, send: Send): void {
    for (const report of this.reports.filter(({ sentAt }) => sentAt === null)) {
      send(report.action);
      [report.sentAt, report.nextSeq] = [now, this.nextSeq];
    }
  }

  private flushInputs(now: number, send: Send): boolean {
    let bytes = this.savedAhead.reduce((sum, { length }) => sum + length, 0);
    let sentInput = false;
    for (const input of this.inputs.slice(0, Math.max(WINDOW_INPUTS - this.savedAhead.length, 0))) {
      bytes += input.payload.length;
      if (bytes > WINDOW_BYTES) break;
      if (input.state !== "unsent") continue;
      send({ kind: "input", seq: input.seq, payload: input.payload });
      [input.state, input.unhedgedSince, sentInput] = ["sent", now, true];
    }
    return sentInput;
  }
}
