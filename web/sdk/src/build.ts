// The build of the game that a match needs. The ticket of such a match ends with `~BUILD~`, and a
// client appends its own build, so that an edge can refuse any other.

/** The build of the game that a pass's match needs, if it names one. */
export function buildOf({ ticket }: { ticket: string }): string | undefined {
  return ticket.split("~")[1];
}

/** Why a game or a referee of the build `own` may not play a match that needs `needed`, if it may not. */
export function misfit(own: string | undefined, needed: string | undefined): string | null {
  if (needed === undefined || needed === own) return null;
  return `the match needs build ${needed} of the game, and this ${own === undefined ? "names no `build`" : `is ${own}`}`;
}

/** The ticket as a game of the build `own` shows it. */
export function shownBy(own: string | undefined, ticket: string): string {
  return ticket.endsWith("~") ? ticket + (own ?? "") : ticket;
}
