// Tells a path that loses TCP packets from servers that are overloaded.
//
// A lost packet holds up a turn for about a period and a round trip. Asking the standby once the
// turn is late would be no quicker, so on such a path the standby carries every turn. That doubles
// the player's traffic, which an overloaded edge's players must never do. Both causes make turns
// late, but loss does so now and then, and overload again and again.

/** A turn that is this late shows some trouble, whatever the cause. */
const LATE_MS = 70;
/** A turn that is this late may have been lost. A busy edge holds one for less. */
const STALL_MS = 110;
/** A shorter path resends a lost packet before the player notices. */
const ROUND_TRIP_MS_MIN = 20;
/** A stall counts as a loss only if no other turn is late for this long before and after it. */
const CALM_MS = 1000;
/** How long a path is lossy after a loss, and after one that comes while it is lossy already. */
const LOSSY_AT_FIRST_FOR_MS = 60_000;
const LOSSY_FOR_MS = 300_000;
/** This many late turns with no calm between them mean overload. No loss counts for a while then. */
const OVERLOAD_LATE_TURNS = 4;
const OVERLOADED_FOR_MS = 10_000;

/** The stalls of the connection that holds the seat. */
export class Stalls {
  private lastTurnAt: number | null = null;
  private wasLastTurnLate = false;
  private lastLateAt = -Infinity;
  /** How many turns have been late since the last calm. */
  private lateTurns = 0;
  /** Whether the last late turn looks like a loss so far. */
  private mayBeLoss = false;
  private overloadedUntil = -Infinity;
  private lossyUntil = -Infinity;

  /** Notes that the connection has brought a live turn. */
  turnArrived(now: number, periodMs: number, roundTripMs: number): void {
    const before = this.lastTurnAt;
    this.lastTurnAt = now;
    if (before === null) return;
    // A loss holds up the next turn too. After an election or a pause, that takes a period.
    if (this.wasLastTurnLate && now - before >= periodMs / 2) this.mayBeLoss = false;
    const isLate = (this.wasLastTurnLate = now - before >= periodMs + LATE_MS);
    if (now - this.lastLateAt >= CALM_MS) {
      if (this.mayBeLoss && now >= this.overloadedUntil) {
        this.lossyUntil = now + (this.isLossy(now) ? LOSSY_FOR_MS : LOSSY_AT_FIRST_FOR_MS);
      }
      [this.lateTurns, this.mayBeLoss] = [0, false];
    }
    if (isLate) {
      [this.lastLateAt, this.lateTurns] = [now, this.lateTurns + 1];
      this.mayBeLoss = now - before >= periodMs + STALL_MS && this.lateTurns === 1;
      if (this.lateTurns >= OVERLOAD_LATE_TURNS) {
        [this.overloadedUntil, this.lossyUntil] = [now + OVERLOADED_FOR_MS, now];
      }
    }
    if (roundTripMs < ROUND_TRIP_MS_MIN) this.lossyUntil = now;
  }

  isOverloaded(now: number): boolean {
    return now < this.overloadedUntil;
  }

  isLossy(now: number): boolean {
    return now < this.lossyUntil;
  }
}
