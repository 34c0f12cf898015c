// What the path to the edges adds to each wait.

/**
 * How much longer than usual to wait on a path with this round trip. The usual waits allow for 300 ms,
 * and a connection takes up to four round trips to make.
 */
export function pathAllowanceMs(roundTripMs: number): number {
  return 4 * Math.max(Math.min(roundTripMs, 4000) - 300, 0);
}

/** Whether two URLs share a host and a port. A browser opens one WebSocket at a time to each of those. */
export function shareAnAddress(one: string, other: string): boolean {
  const address = (url: string) => /^[^/]*\/\/[^/?]*/.exec(url)?.[0].toLowerCase() ?? url;
  return address(one) === address(other);
}
