// How late the next turn is, on whichever connection. That decides how much a failover must hurry.

/**
 * No second attempt begins until a turn is this late. A dead edge's whole crowd is queueing for
 * handshakes, and each client that joined a second queue would only make them all longer.
 */
const RACE_WHEN_LATE_MS = 1400;
/**
 * On a long path it begins sooner, so that it and a third can still keep P8 (failover within 2 s):
 * it is given `ATTEMPT_ROUND_TRIPS` before the turn is this late.
 */
const WELCOME_WHEN_LATE_MS = 1700;
export const ATTEMPT_ROUND_TRIPS = 4;
/**
 * Once a turn is this late and the edge has been gone for as long, P8 cannot be kept, and the cell
 * is probably overloaded. An attempt that has been answered then runs alone for as long again. Any
 * other gets half of that, since a WebSocket does not show whether its edge is busy or dead.
 */
export const OUTAGE_MS = 2000;

export class Lateness {
  /** When the next turn is due. While none is expected, it is when the edge was last heard. */
  turnDue = performance.now();
  private expectsTurn = false;
  /** When a connection that had been welcomed was last heard. */
  private lastHeard = this.turnDue;

  constructor(
    /** Until when an attempt runs alone, however long that is. */
    public raceFrom: number,
  ) {}

  isOutage(now: number): boolean {
    return now >= Math.max(this.turnDue, this.lastHeard) + OUTAGE_MS;
  }

  /** Notes a live turn. `nextDue` is `null` if it began a pause. */
  turnArrived(now: number, nextDue: number | null, roundTripMs: number): void {
    this.expectsTurn = nextDue !== null;
    this.countFrom(nextDue ?? now, roundTripMs);
  }

  welcomed(now: number, roundTripMs: number): void {
    if (!this.expectsTurn) this.countFrom(now, roundTripMs);
  }

  /** Notes that the current connection has been heard. */
  heard(now: number, roundTripMs: number): void {
    // An edge with no leader would have said `bye` by now, so this is a pause whose start was not seen.
    this.expectsTurn &&= now < this.turnDue + OUTAGE_MS;
    this.lastHeard = now;
    if (!this.expectsTurn) this.countFrom(now, roundTripMs);
  }

  check(): void {
    console.assert(
      this.expectsTurn || this.turnDue >= this.lastHeard,
      "a pause makes no turn late",
    );
  }

  /** Sets the time from which a failover's delay is counted. */
  private countFrom(turnDue: number, roundTripMs: number): void {
    const inTime = WELCOME_WHEN_LATE_MS - ATTEMPT_ROUND_TRIPS * roundTripMs;
    [this.turnDue, this.raceFrom] = [turnDue, turnDue + Math.min(RACE_WHEN_LATE_MS, inTime)];
  }
}
