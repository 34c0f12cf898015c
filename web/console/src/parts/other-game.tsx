// The components that replace the field when a match is not of the demo game.

import { formatHash, type Turn } from "ironfield";
import { Empty } from "./basics.js";

export function OtherGame() {
  return (
    <Empty title="The console cannot draw this game">
      It knows the rules of the reference game only, so it shows this match's turns and events.
    </Empty>
  );
}

/** The final hash that the players reported, if `turn` is the last of its match. */
export function reportedHash(turn: Turn | undefined): string | null {
  const ended = turn?.items.find((item) => item.kind === "ended");
  if (!ended) return null;
  const [first, ...others] = new Set(ended.hashes.map(({ hash }) => hash));
  if (first === undefined) return "None was reported";
  return others.length === 0 ? formatHash(first) : "The seats disagree";
}
