// The HTTP API's JSON. Its types are generated from docs/openapi.json.

import type { Phase } from "./schemas.js";

export type * from "./schemas.js";

export const PHASES = [
  "loading",
  "waiting",
  "playing",
  "paused",
  "ending",
  "ended",
  "cut_off",
] as const satisfies Phase[];

/** Whether a match will never have another turn, and so has a replay. */
export const isOver = (phase: Phase): boolean => phase === "ended" || phase === "cut_off";

export const cellOf = (matchId: string): number => parseInt(matchId.slice(0, 4), 16);
export const groupOf = (matchId: string): string => matchId.slice(4, 16);

/** The response to `GET /dev`, a route that only `ironfield dev` has. */
export interface Dev {
  hosts: { id: number; running: boolean }[];
}
