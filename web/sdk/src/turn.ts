// Ways to look into a turn.

import type { GuessedTurn, Input, MatchEvent, Turn } from "../core/client-types.js";

/** Returns a turn's inputs, without its events. */
export function inputsOf(turn: Turn | GuessedTurn): Input[] {
  const items: Turn["items"] = turn.items;
  return items.filter((item) => item.kind === "input");
}

/** Whether `turn` holds an event of this kind. */
export function hasEvent(turn: Turn, kind: MatchEvent["kind"]): boolean {
  return turn.items.some((item) => item.kind === kind);
}

/** Whether `turn` holds the `ending` of a match that was suspended, and is meant to go on as a fork. */
export function suspends({ items }: Turn): boolean {
  const ending = items.findIndex((item) => item.kind === "ending");
  return ending >= 0 && items.slice(ending).some((item) => item.kind === "pause_asked");
}

/** Formats a hash as 16 hexadecimal digits, as the server's API and tools do. */
export function formatHash(hash: bigint): string {
  return hash.toString(16).padStart(16, "0");
}

/** Whether this is the turn in which the backend ends its match. */
export function isRequestedEnding({ items }: Turn): boolean {
  return items.some((item) => item.kind === "ending" && item.reason === "requested");
}
