// Gives a viewer's game the turns of a broadcast at an even pace, though they come a chunk at a time.

import { periodMs, type MatchSpec } from "./spec.js";

/**
 * How many turns behind the head a viewer plays. The head's next step may be named only after a
 * cache has kept the old head for two seconds, and is then found a second later.
 */
export function reserve({ turnHz }: MatchSpec): number {
  return 2 ** Math.ceil(Math.log2(turnHz)) + Math.ceil(3.5 * turnHz);
}

export class Pacing {
  /** When the next turn is due, unless the game is catching up. */
  private due = -Infinity;
  /** Whether any turn has been paced. A viewer that comes after the end gets the match at once. */
  private hasBegun = false;

  /** The time at which to play a turn that has just come, and is `behind` the head's last. */
  release(now: number, spec: MatchSpec, behind: number, isLive: boolean): number {
    const [period, kept] = [periodMs(spec), reserve(spec)];
    // The end lifts the spectators' delay, and the match's last minutes must not be rushed for that.
    const lagMax = period * (3 * kept + spec.spectatorDelayTurns);
    const isOnPace = this.due >= now && this.due - now + period * behind < lagMax;
    const afresh = isLive && behind < kept ? now + period * (kept - behind) : -Infinity;
    const isNearTheEnd = !isLive && this.hasBegun && period * behind < lagMax;
    const release = isOnPace ? this.due : isNearTheEnd ? now : afresh;
    this.hasBegun ||= release >= now;
    this.due = release + period;
    return Math.max(release, now);
  }
}
