// Evens out the times at which turns reach the game.
//
// After a late turn the next ones are held back by as much, so the next late one causes no hitch.
// The delay then drains away. On a steady link it is zero, and it needs no clock but the client's.

/** With a period of 100 ms, this keeps a command under the 250 ms that players notice. */
export const DELAY_MS_MAX = 120;
/** Turns are released faster than the match's pace by one part in this, which nobody can see. */
const DRAIN = 64;

export class Jitter {
  /** The mean distance of a gap between turns from the period. */
  meanMs = 0;
  private lastArrival: number | null = null;
  private lastRelease = -Infinity;

  /** When the live turn that has just arrived should be played. */
  release(now: number, periodMs: number): number {
    const gap = this.lastArrival === null ? periodMs : now - this.lastArrival;
    this.lastArrival = now;
    this.meanMs += (Math.min(Math.abs(gap - periodMs), DELAY_MS_MAX) - this.meanMs) / 16;
    const onPace = this.lastRelease + periodMs - periodMs / DRAIN;
    return (this.lastRelease = Math.min(Math.max(onPace, now), now + DELAY_MS_MAX));
  }
}
