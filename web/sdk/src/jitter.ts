// A jitter buffer, which evens out the times at which turns reach the game.
//
// After a late turn, the following turns are delayed by the same amount, so that the next late one
// causes no stutter. The delay then shrinks back to zero. A stall that is too long to hide, such as
// a lost TCP packet causes, adds no delay. Only the client's own clock is used.

/**
 * The longest delay that the buffer adds. With a period of 100 ms, a command still takes less than
 * the 250 ms that players notice.
 */
const DELAY_MS_MAX = 120;
/** The delay shrinks by the period divided by this on every turn, which is too little to see. */
const DRAIN = 64;

export class Jitter {
  /** The mean difference between the period and the actual gap between two turns. */
  meanMs = 0;
  private lastArrival: number | null = null;
  private lastRelease = 0;
  /** Whether the turns that are now arriving were held up by a stall. */
  private stalled = false;

  /** Returns the time at which to play the live turn that has just arrived. */
  release(now: number, periodMs: number): number {
    if (this.lastArrival === null) return (this.lastArrival = this.lastRelease = now);
    const gap = now - this.lastArrival;
    this.lastArrival = now;
    this.meanMs += (Math.min(Math.abs(gap - periodMs), DELAY_MS_MAX) - this.meanMs) / 16;
    const onPace = this.lastRelease + periodMs - periodMs / DRAIN;
    this.stalled = (this.stalled && gap < 0.75 * periodMs) || now > onPace + DELAY_MS_MAX;
    const even = Math.min(Math.max(onPace, now), now + DELAY_MS_MAX);
    return (this.lastRelease = this.stalled ? now : even);
  }
}
