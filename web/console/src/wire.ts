// The HTTP API's JSON. `npm test` generates its types from docs/openapi.json.

import type * as schemas from "./schemas.js";

export type * from "./schemas.js";
export type Agreement = NonNullable<schemas.MatchResult["agreement"]>;

/** A request may leave out parts of a spec, but a status has them all. */
export type MatchStatus = Omit<schemas.MatchStatus, "spec"> & { spec: Required<schemas.MatchSpec> };
type WithMatches<Page> = Omit<Page, "matches"> & { matches: MatchStatus[] };
export type MatchPage = WithMatches<schemas.MatchPage>;
export type SearchPage = WithMatches<schemas.SearchPage>;

export const PHASES = [
  "loading",
  "waiting",
  "playing",
  "paused",
  "ending",
  "ended",
  "cut_off",
] as const satisfies schemas.Phase[];

/** Whether a match will never have another turn, and so has a replay. */
export const isOver = (phase: schemas.Phase): boolean => phase === "ended" || phase === "cut_off";

/** Whether a match was ended so as to go on as a fork. Its result decides nothing. */
export const isSuspended = (match: MatchStatus): boolean =>
  match.suspended && match.room.phase === "ended";

export const cellOf = (matchId: string): number => parseInt(matchId.slice(0, 4), 16);
export const groupOf = (matchId: string): string => matchId.slice(4, 16);

/** The response to `GET /dev`, a route that only `ironfield dev` has. */
export interface Dev {
  hosts: { id: number; running: boolean }[];
}
