// Decides when to ask the standby for turns, and to send it inputs too. This is a hedged request:
// the first connection is not given up, and whichever answers first wins.
//
// When a machine dies, the survivors push turns to its players' standbys unasked. The alarm here is
// for what the servers cannot see, such as one player's stalled path. It is slow on purpose: a
// quick one would have every client of an overloaded edge ask for more.

import { Stalls } from "./stalls.js";

/** A turn is late after this, which is longer than an overloaded edge or an election holds it. */
const MARGIN_MS = 140;
/**
 * An edge whose turns are late again and again is given this much longer. Otherwise all its players
 * would ask another edge, which is as busy, for every turn.
 */
const OVERLOADED_PATIENCE_MS = 600;
/** An alarm asks only for the turns of this span, because it may be a false one. */
const ALARM_SPAN_MS = 300;
/**
 * A standby that is carrying the match is asked for this span of turns, which is as long as it
 * stays active.
 */
const CARRYING_SPAN_MS = 1000;
/** It is asked again after this, so that the request is in time even if TCP has to resend it. */
const RENEW_AFTER_MS = 500;
/** A push is renewed later, when most of the crowd has moved and need not ask. */
const RENEW_PUSH_AFTER_MS = 750;

export class Hedge {
  /** No turn is late while the match is paused. */
  isPaused = false;
  /** When the next turn is due, if the match is running. */
  private turnDue: number | null = null;
  /** When the first connection is due to bring a turn, whether or not the standby has already. */
  private primaryDue = 0;
  /** Whether a `fetch` has been sent since the last new turn. Streams lose nothing, so one will do. */
  private hasFetched = false;
  /** Whether the standby should bring every turn, because the first connection is late or lossy. */
  private isCarrying = false;
  /** When a standby that is carrying the match must be asked for more. */
  private renewAt = -Infinity;
  /** Until when the standby forwards inputs. */
  private activeUntil = -Infinity;
  private readonly stalls = new Stalls();

  /** Notes that a live turn has arrived for the first time, on either connection. */
  newTurn(now: number, periodMs: number): void {
    this.turnDue = this.isPaused ? null : now + periodMs;
    this.isCarrying = now >= this.primaryDue + MARGIN_MS || this.stalls.isLossy(now);
    this.hasFetched = false;
  }

  /** Notes that the first connection has brought a turn, new or not. Call this after `newTurn`. */
  primaryDelivered(now: number, periodMs: number, roundTripMs: number): void {
    this.stalls.turnArrived(now, periodMs, roundTripMs);
    [this.primaryDue, this.isCarrying] = [now + periodMs, this.stalls.isLossy(now)];
  }

  /** Notes that the standby has brought a new turn that was not asked for, so it was pushed. */
  pushBegan(now: number): void {
    this.renewAt = this.activeUntil = now + RENEW_PUSH_AFTER_MS;
  }

  /** Whether inputs should go to the standby as well. */
  isActive(now: number): boolean {
    return now < this.activeUntil;
  }

  /**
   * Whether a `fetch` should be sent now. `inputDue` is when a turn should bring the oldest input
   * that the standby has not been sent.
   */
  isDue(now: number, inputDue: number): boolean {
    if (this.turnDue === null || this.hasFetched) return false;
    const alarmAt = Math.min(this.turnDue, inputDue + MARGIN_MS) + MARGIN_MS;
    if (!this.isCarrying && this.stalls.isOverloaded(this.primaryDue))
      return now >= alarmAt + OVERLOADED_PATIENCE_MS;
    return now >= alarmAt || (this.isCarrying && now >= this.renewAt);
  }

  /** Notes that a `fetch` is being sent, and returns how many turns it should ask for. */
  fetch(now: number, periodMs: number): number {
    this.renewAt = this.isCarrying ? now + RENEW_AFTER_MS : now;
    [this.hasFetched, this.activeUntil] = [true, now + RENEW_AFTER_MS];
    return Math.ceil((this.isCarrying ? CARRYING_SPAN_MS : ALARM_SPAN_MS) / periodMs);
  }
}
