import type { MatchSpec } from "../core/client-types.js";

/** Returns the time between two turns of the match, in milliseconds. */
export function periodMs(spec: MatchSpec): number {
  return 1000 / Math.max(spec.turnHz, 1);
}
