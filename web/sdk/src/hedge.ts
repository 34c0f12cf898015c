// Decides when to ask the standby for turns, and to send it inputs too. This is a hedged request:
// the first connection is not given up, and whichever answers first wins.
//
// A false alarm costs one small packet each way, so the alarm can be far quicker than the decision
// that an edge is dead. It hides a dead edge, a stalled path, and a lost TCP packet alike.

/** A turn is late after this, plus three times the link's usual jitter. */
const MARGIN_MS_MIN = 25;
/** The margin stops growing here, since a later alarm could not hide a stall. */
const MARGIN_MS_MAX = 130;
/**
 * An unanswered `fetch` may have been lost. It is repeated after this, and then after twice and
 * four times as long. By then the first connection has either spoken or been replaced.
 */
const REPEAT_AFTER_MS = 50;
const FETCHES_MAX = 4;
/** The first `fetch` asks only for the turns of this span, because it is probably a false alarm. */
const FIRST_SPAN_MS = 100;
/** Later ones ask for enough to last until the next can arrive, even if that is lost once. */
const LATER_SPAN_MS = 400;
/**
 * Turns that are late again and again mean that the servers are overloaded, and hedging would add
 * to that. So a client has a budget of quick alarms: this many at once, and then one in each
 * interval. Beyond it, a turn must be later than an overloaded edge would make it.
 */
const QUICK_ALARMS_MAX = 2;
const QUICK_ALARM_EVERY_MS = 3000;
const MARGIN_MS_OVER_BUDGET = 200;

export class Hedge {
  /** No turn is late while the match is paused. */
  isPaused = false;
  /** When the next turn is due, if the match is running. */
  private turnDue: number | null = null;
  private marginMs = 0;
  /** When the first connection is due to bring a turn, whether or not the standby has already. */
  private primaryDue = 0;
  /** How many times a `fetch` has been sent since the last new turn, and when it last was. */
  private fetches = 0;
  private fetchedAt = -Infinity;
  /** Whether the standby is carrying the match, and should be asked for more at once. */
  private isReliedOn = false;
  /** When the budget of quick alarms will be whole again. */
  private budgetWholeAt = -Infinity;

  /** Notes that a live turn has arrived for the first time, on either connection. */
  newTurn(now: number, periodMs: number, jitterMs: number): void {
    this.turnDue = this.isPaused ? null : now + periodMs;
    this.marginMs = Math.min(MARGIN_MS_MIN + 3 * jitterMs, MARGIN_MS_MAX);
    this.isReliedOn = this.fetches > 0 && now >= this.primaryDue + this.marginMs;
    this.fetches = 0;
    if (this.budgetWholeAt - now > QUICK_ALARM_EVERY_MS * (QUICK_ALARMS_MAX - 1)) {
      this.marginMs = MARGIN_MS_OVER_BUDGET;
    }
  }

  /** Notes that the first connection has brought a turn, new or not. Call this after `newTurn`. */
  primaryDelivered(now: number, periodMs: number): void {
    [this.primaryDue, this.isReliedOn] = [now + periodMs, false];
  }

  /** Whether inputs should go to the standby as well, as they do for a while after each `fetch`. */
  isActive(now: number): boolean {
    return now - this.fetchedAt < LATER_SPAN_MS;
  }

  /**
   * Whether a `fetch` should be sent now. `inputDue` is when a turn should bring the oldest input
   * that the standby has not been sent.
   */
  isDue(now: number, inputDue: number): boolean {
    if (this.turnDue === null || this.fetches >= FETCHES_MAX) return false;
    if (this.isReliedOn) return true;
    const isTurnLate = now >= this.turnDue + this.marginMs;
    if (this.fetches === 0) return isTurnLate || now >= inputDue + 2 * this.marginMs;
    return isTurnLate && now >= this.fetchedAt + REPEAT_AFTER_MS * 2 ** (this.fetches - 1);
  }

  /** Notes that a `fetch` is being sent, and returns how many turns it should ask for. */
  fetch(now: number, periodMs: number): number {
    const isAlarm = this.fetches === 0 && !this.isReliedOn;
    if (isAlarm && this.marginMs < MARGIN_MS_OVER_BUDGET) {
      this.budgetWholeAt = Math.max(this.budgetWholeAt, now) + QUICK_ALARM_EVERY_MS;
    }
    const spanMs = isAlarm ? FIRST_SPAN_MS : LATER_SPAN_MS;
    [this.fetches, this.fetchedAt, this.isReliedOn] = [this.fetches + 1, now, false];
    return Math.ceil(spanMs / periodMs);
  }
}
