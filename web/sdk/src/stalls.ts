// Tells a path that loses TCP packets from servers that are overloaded.
//
// A lost packet holds up a turn for about a period and a round trip. Asking the standby once the
// turn is late would be no quicker, so on such a path the standby carries every turn. That doubles
// the player's traffic, which an overloaded edge's players must never do. Both causes make turns
// late, but loss does so now and then, and overload again and again.

/** A turn that is this late has stalled. A busy edge holds one for less. */
const STALL_MS = 110;
/** A shorter path resends a lost packet before the player notices. */
const ROUND_TRIP_MS_MIN = 20;
/** A path is lossy for this long after a stall, if there was another at most this long before. */
const REMEMBERED_FOR_MS = 60_000;
/**
 * This many stalls in a row, each within `IN_A_ROW_MS` of the last, mean overload. No stall counts
 * for a while after them.
 */
const OVERLOAD_STALLS = 3;
const IN_A_ROW_MS = 1000;
const OVERLOADED_FOR_MS = 10_000;

/** The stalls of the connection that holds the seat. */
export class Stalls {
  private lastTurnAt: number | null = null;
  private wasLastTurnLate = false;
  private lastStallAt = -Infinity;
  private inARow = 0;
  private overloadedUntil = -Infinity;
  private lossyUntil = -Infinity;

  /** Notes that the connection has brought a live turn. */
  turnArrived(now: number, periodMs: number, roundTripMs: number): void {
    const gapMs = this.lastTurnAt === null ? periodMs : now - this.lastTurnAt;
    const wasLate = this.wasLastTurnLate;
    [this.lastTurnAt, this.wasLastTurnLate] = [now, gapMs >= periodMs + STALL_MS];
    // A stall holds up the next turn too. After an election or a pause, that takes a period.
    if (wasLate && gapMs < periodMs / 2 && roundTripMs >= ROUND_TRIP_MS_MIN) this.stalled(now);
  }

  isLossy(now: number): boolean {
    return now < this.lossyUntil;
  }

  private stalled(now: number): void {
    const sinceMs = now - this.lastStallAt;
    this.lastStallAt = now;
    this.inARow = sinceMs < IN_A_ROW_MS ? this.inARow + 1 : 1;
    if (this.inARow >= OVERLOAD_STALLS) {
      [this.overloadedUntil, this.lossyUntil] = [now + OVERLOADED_FOR_MS, now];
    } else if (this.inARow === 1 && sinceMs < REMEMBERED_FOR_MS && now >= this.overloadedUntil) {
      this.lossyUntil = now + REMEMBERED_FOR_MS;
    }
  }
}
