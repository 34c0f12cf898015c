// The build of the game that a match needs. The ticket of such a match ends with `~BUILD~`, and a
// client appends its own build, so that an edge can refuse any other.

/** The build of the game that a pass's match needs, if it names one. */
export function buildOf({ ticket }: { ticket: string }): string | undefined {
  return ticket.split("~")[1];
}

/** Why a game of the build `own` may not play the match of this pass, as a sentence for people. */
export function misfit(own: string | undefined, pass: { ticket: string }): string {
  return `the match needs build ${buildOf(pass)} of the game, and this ${own === undefined ? "names no `build`" : `is ${own}`}`;
}
