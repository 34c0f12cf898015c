// The passes that this tab has been given for players. The server hands each out only once, and a
// reissue costs the match its seat's snapshots, so they outlast a reload.

import type { Pass } from "ironfield";
import type { MatchStatus } from "./wire.js";

type Kept = Record<number, { pass: Pass; generation: number }>;

const itemOf = (id: string): string => `ironfield-passes-${id}`;
const read = (id: string): Kept => JSON.parse(sessionStorage.getItem(itemOf(id)) ?? "{}");

/** Takes passes, of which an open seat has none, and the status that came with them. */
export function keepPasses({ id, result }: MatchStatus, passes: (Pass | null)[]): void {
  const kept = read(id);
  for (const pass of passes.filter((it) => it !== null)) {
    kept[pass.seat!] = { pass, generation: result?.seats[pass.seat!]?.pass_generation ?? 0 };
  }
  sessionStorage.setItem(itemOf(id), JSON.stringify(kept));
}

/** Those of a match that have not been revoked since. */
export function validPasses({ id, result }: MatchStatus): Pass[] {
  const kept = read(id);
  return (result?.seats ?? []).flatMap(({ pass_generation, removed }, seat) =>
    kept[seat]?.generation === pass_generation && !removed ? kept[seat].pass : [],
  );
}
