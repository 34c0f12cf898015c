// Evens out the times at which turns reach the game.
//
// After a late turn the next ones are held back by as much, so the next late one causes no hitch.
// The delay then drains away. On a steady link it is zero, and it needs no clock but the client's.
// A stall too long to hide, such as a lost TCP packet causes, is not worth any delay afterwards.

/** With a period of 100 ms, this keeps a command under the 250 ms that players notice. */
const DELAY_MS_MAX = 120;
/** Turns are released faster than the match's pace by one part in this, which nobody can see. */
const DRAIN = 64;

export class Jitter {
  /** The mean distance of a gap between turns from the period. */
  meanMs = 0;
  private lastArrival: number | null = null;
  private lastRelease = 0;
  /** The turns now arriving were held up by a stall. */
  private stalled = false;

  /** When the live turn that has just arrived should be played. */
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
