// The messages that a player has to send, each kept until it can no longer need resending.
//
// There are three kinds: inputs, hash reports, and intents such as "I am ready". A new connection
// is sent every report that has no receipt, every unsaved input in order and all intents. The room ignores
// duplicates.

import { INPUT_BYTES_MAX, WINDOW_BYTES, WINDOW_INPUTS, WINDOW_REPORTS } from "./limits.js";
import type { Action, ClientMessage, Refusal } from "./messages.js";
import { SendError, type Notify } from "./notice.js";
import { equalBytes } from "./postcard.js";
import type { Input } from "./turn.js";

/** The outbox holds this many send windows of inputs: one in flight, and the rest waiting. */
const BACKLOG_WINDOWS = 4;
const RETRY_REFUSED_MS = 200;

export type Send = (message: ClientMessage) => void;

interface Pending {
  seq: number;
  payload: Uint8Array;
  /** What has happened to this input on the current connection. */
  state: "unsent" | "sent" | "refused";
  /** When it was last sent, unless the standby has been sent a copy too. */
  unhedgedSince: number | null;
  /** Once it has been sent, the first turn that can hold it. Its like in an earlier one is another game's. */
  firstTurn?: number;
}

type Report = Action & { kind: "report" | "vouch" };

/** A standing statement by the player, which is sent again on every new connection. */
type Intent = "ready" | "want_pause" | "outcome" | "finish" | "want_departure" | "leave";

interface HeldIntent {
  action: ClientMessage;
  /** How many turns the game had played when it decided on this, if the room is to be told. */
  date: number | null;
  sent: boolean;
}

export class Outbox {
  private nextSeq = 0;
  /** The last `firstSeq` that was too low for a new occupancy. */
  private declinedSeq = 0;
  private inputs: Pending[] = [];
  /** The inputs of an earlier occupancy. They are never sent again, but a turn that has yet to arrive may hold them. */
  private readonly formerInputs: Pending[] = [];
  /**
   * The saved inputs that only the standby has brought so far. The first edge may not have their
   * turns yet, and until then still counts them against the window.
   */
  private savedAhead: { turn: number; length: number }[] = [];
  /** The last turn in which the seat had an input that was not this game's. */
  foreignTurn: number | null = null;
  private retryAt: number | null = null;
  /** The reports that have no receipt, and how many of them the current connection has been sent. */
  private readonly reports: Report[] = [];
  private reportsSent = 0;
  /** How many of the sent reports the standby has been sent too. */
  private reportsHedged = 0;
  private reportsDue = Infinity;
  /** How many reports the current connection has given a receipt for, once it has been asked to. */
  private receipted: number | null = null;
  private readonly intents = new Map<Intent, HeldIntent>();
  /** Once the pause vote has been sent, the first turn that can have granted it. */
  pauseVoteFrom: number | null = null;
  /** The number of the first input that came after the outcome. */
  private firstAfterOutcome = 0;
  private hasSentEarlyOutcome = false;

  constructor(private readonly notify: Notify) {}

  get inputsWaiting(): number {
    return this.formerInputs.length + this.inputs.length;
  }

  get isLeaving(): boolean {
    return this.intents.has("leave");
  }

  get hasOutcome(): boolean {
    return this.intents.has("outcome");
  }

  /** When the oldest input that only the first connection has was sent, or `Infinity`. */
  get oldestUnhedgedSentAt(): number {
    return this.inputs.find((input) => input.unhedgedSince !== null)?.unhedgedSince ?? Infinity;
  }

  numberFrom(seq: number): void {
    this.nextSeq = Math.max(this.nextSeq, seq);
  }

  /**
   * Whether a new occupancy should join again for a higher `firstSeq`, while those still rise. Its old backlog
   * has used up numbers that the room never saw, so the seat's next game could be given those that follow.
   */
  declines(firstSeq: number): boolean {
    const hasRisen = firstSeq > this.declinedSeq;
    this.declinedSeq = firstSeq;
    return firstSeq < this.nextSeq && hasRisen;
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
    this.reports.push(action);
    this.reportsDue = Math.min(this.reportsDue, due);
  }

  setIntent(action: ClientMessage & { kind: Intent }, date: number | null = null): void {
    // A game may call `finish` on every frame, and the repeats need not be sent.
    if (action.kind !== "want_pause" && this.intents.has(action.kind)) return;
    if (action.kind === "want_pause") this.pauseVoteFrom = null;
    if (action.kind === "outcome") this.firstAfterOutcome = this.nextSeq;
    this.intents.set(action.kind, { action, date, sent: false });
  }

  /** Takes back a `leave` that the room has refused, so that the game may play on, or leave again. */
  leaveRefused(): void {
    if (!this.intents.get("leave")?.sent) return;
    this.intents.delete("leave");
    this.notify({ kind: "leave_refused" });
  }

  /**
   * Forgets a pause vote that has taken effect, or that `Resumed` has cleared. If it were resent
   * after a failover, the room would take it for a new vote.
   */
  granted(paused: boolean): void {
    const intent = this.intents.get("want_pause")?.action;
    if (intent?.kind === "want_pause" && (intent.pause || !paused))
      this.intents.delete("want_pause");
  }

  /** Takes back all that the player has said so far, since its seat has been assigned anew. */
  endOccupancy(): void {
    this.formerInputs.push(...this.inputs.splice(0));
    for (const kind of this.intents.keys()) if (kind !== "ready") this.intents.delete(kind);
  }

  /** Reports the inputs of an earlier occupancy as lost, because its last turn has arrived. */
  abandonFormer(): void {
    for (const { seq } of this.formerInputs.splice(0)) this.notify({ kind: "input_lost", seq });
  }

  /** Marks everything as unsent, for a new connection. */
  rewind(): void {
    [this.retryAt, this.savedAhead] = [null, []];
    for (const input of this.inputs) input.state = "unsent";
    [this.reportsSent, this.reportsHedged, this.reportsDue, this.receipted] = [0, 0, 0, null];
    for (const intent of this.intents.values()) intent.sent = false;
    this.hasSentEarlyOutcome = false;
  }

  /** Notes that the connection which carries the inputs has brought `turn`, new or not. */
  primaryDelivered(turn: number): void {
    this.savedAhead = this.savedAhead.filter((input) => input.turn > turn);
  }

  /** Notes that the first `reports` of the current connection are saved. */
  takeReceipt(reports: number): void {
    if (this.receipted === null) return;
    const count = Math.max(Math.min(reports - this.receipted, this.reportsSent), 0);
    this.receipted += count;
    this.reports.splice(0, count);
    this.reportsSent -= count;
    this.reportsHedged = Math.max(this.reportsHedged - count, 0);
  }

  /**
   * Notes that a turn holds this input from our seat. Inputs are saved in order, so any earlier
   * input that is still waiting has been lost.
   */
  settle(turn: number, landed: Input): void {
    this.numberFrom(landed.seq + 1);
    let saved = false;
    const oldest = () => (this.formerInputs.length > 0 ? this.formerInputs : this.inputs);
    while ((oldest()[0]?.seq ?? Infinity) <= landed.seq) {
      const { seq, payload, firstTurn = Infinity } = oldest().shift()!;
      this.savedAhead.push({ turn, length: payload.length });
      saved = firstTurn <= turn && seq === landed.seq && equalBytes(payload, landed.payload);
      this.notify({ kind: saved ? "input_saved" : "input_lost", seq });
    }
    if (!saved) this.foreignTurn = turn;
  }

  /** Reports every waiting input as lost, because the match's last turn has arrived. */
  abandon(): void {
    this.abandonFormer();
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

  /** Sends what may be sent, by a client that has `received` turns of the `head` that it knows of. */
  flush(now: number, send: Send, received: number, head: number): void {
    if (this.retryAt !== null && now >= this.retryAt) this.takeBackRefused();
    // Reports that are due go first. A connection that soon breaks might otherwise deliver only the
    // inputs, again and again, and a divergence would be flagged late.
    if (now >= this.reportsDue) this.flushReports(send);
    // Reports beyond the window wait for a receipt. Inputs then wait too, because a saved input
    // shows that the reports before it have arrived.
    const reportsHeld = this.reports.length > WINDOW_REPORTS;
    const sentInput =
      this.retryAt === null &&
      !reportsHeld &&
      this.flushInputs(now, send, Math.max(received, head));
    const intents = [...this.intents.values()].filter(({ sent }) => !sent);
    if (!sentInput && intents.length === 0) return;
    this.flushReports(send);
    const isHolding = reportsHeld || this.inputs.at(-1)?.state === "unsent";
    const firstUnsent = this.inputs.find(({ state }) => state === "unsent")?.seq ?? Infinity;
    for (const intent of intents) {
      const sendDated = (message: ClientMessage) => {
        if (intent.date !== null) send({ kind: "played", turns: intent.date });
        send(message);
      };
      // An outcome that waited for the inputs before it could miss the match's end.
      if (intent.action.kind === "outcome" && firstUnsent < this.firstAfterOutcome) {
        if (!this.hasSentEarlyOutcome) sendDated({ ...intent.action, kind: "early_outcome" });
        this.hasSentEarlyOutcome = true;
        continue;
      }
      // `finish` and `leave` may end the seat's play, so they must not overtake anything.
      if (isHolding && (intent.action.kind === "finish" || intent.action.kind === "leave"))
        continue;
      if (intent.action.kind === "want_pause") {
        // A vote is not repeated while a missed turn may have granted it.
        if (this.pauseVoteFrom !== null && received < head) continue;
        this.pauseVoteFrom ??= Math.max(received, head);
      }
      sendDated(intent.action);
      intent.sent = true;
    }
  }

  /**
   * Sends the standby a copy of each input that only the first connection has. The unsaved reports
   * go first, or a player whose inputs all took this path could diverge without being flagged.
   */
  hedgeInputs(send: Send): void {
    if (this.oldestUnhedgedSentAt === Infinity) return;
    for (const report of this.reports.slice(this.reportsHedged, this.reportsSent)) {
      const { turn, hash } = report.kind === "vouch" ? report.claim : report;
      send({ kind: "report", turn, hash });
    }
    this.reportsHedged = this.reportsSent;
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

  private flushReports(send: Send): void {
    const unsent = this.reports.slice(this.reportsSent, WINDOW_REPORTS);
    if (unsent.length > 0 && this.receipted === null) {
      this.receipted = 0;
      send({ kind: "want_receipts" });
    }
    unsent.forEach((report) => send(report));
    this.reportsSent += unsent.length;
    this.reportsDue = this.reportsSent < this.reports.length ? 0 : Infinity;
  }

  private flushInputs(now: number, send: Send, head: number): boolean {
    let bytes = this.savedAhead.reduce((sum, { length }) => sum + length, 0);
    let sentInput = false;
    for (const input of this.inputs.slice(0, Math.max(WINDOW_INPUTS - this.savedAhead.length, 0))) {
      bytes += input.payload.length;
      if (bytes > WINDOW_BYTES) break;
      if (input.state !== "unsent") continue;
      send({ kind: "input", seq: input.seq, payload: input.payload });
      input.firstTurn ??= head;
      [input.state, input.unhedgedSince, sentInput] = ["sent", now, true];
    }
    return sentInput;
  }
}
