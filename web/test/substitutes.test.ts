// Rules on each case of the table that the Rust SDK is held to.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { adjudicate } from "../sdk/src/index.js";
import type { Occupant } from "../sdk/src/index.js";
import { fromSketch } from "./support/replays.js";

const TABLE = new URL("../../crates/sdk/rust/tests/substitutes.txt", import.meta.url);
const PLAYERS = ["bob", "max", "zed"];
const SPEC = { startTimeoutS: 60, turnHz: 10 };
const ITEMS: Record<string, object> = {
  start: { kind: "started", present: [0, 1] },
  "start-without": { kind: "started", present: [0] },
  lag: { kind: "lagging", seats: [1] },
  "catch-up": { kind: "lagging", seats: [] },
  input: { kind: "input", seat: 1 },
  drop: { kind: "dropped", seat: 1 },
  join: { kind: "joined", seat: 1 },
  leave: { kind: "left", seat: 1 },
};

function forfeits(words: string[]): (string | null)[] {
  const items: object[][] = [];
  const occupants: Occupant[] = [{ player: "bob", fromTurn: null, exit: null, noShow: false }];
  const handOver = (exit: Occupant["exit"]): void => {
    occupants.at(-1)!.exit = exit;
    const player = PLAYERS[occupants.length]!;
    occupants.push({ player, fromTurn: items.length, exit: null, noShow: false });
  };
  for (const [at, word] of words.entries()) {
    if (word === "reissue") handOver("substituted");
    else if (word === "no-show") occupants.at(-1)!.noShow = true;
    else if (word === "wait") {
      items.push(...Array.from({ length: SPEC.startTimeoutS * SPEC.turnHz }, () => []));
    } else if (word === "assign") {
      const hasLeft = words[at - 1] === "leave";
      handOver(hasLeft ? "left" : "dropped");
      items.push([...(hasLeft ? [] : [ITEMS.leave!]), { kind: "assigned", seat: 1 }]);
    } else items.push([ITEMS[word] ?? assert.fail(`${word} means nothing`)]);
  }
  items.push([{ kind: "left", seat: 0 }], [{ kind: "ending" }], [{ kind: "ended", hashes: [] }]);
  const { player, noShow } = occupants.at(-1)!;
  const rival = { outcome: null, occupants: [] };
  const replay = {
    spec: SPEC,
    turns: items.map((items, number) => ({ number, items })),
    result: { seats: [rival, { ...rival, noShow, occupants }] },
  };
  const game = { begin: () => null, step: () => {}, hash: () => 0n };
  const ruling = adjudicate(game, fromSketch(replay), () => null);
  const former = ruling.formerOccupants.filter((it) => it.forfeits).map((it) => it.player);
  return ruling.forfeits.includes(1) ? [...former, player] : former;
}

test("a substitute and its forerunner each answer only for themselves", () => {
  const cases = readFileSync(TABLE, "utf8").match(/^[^#\n].*/gm)!;
  const found = cases.map((line) => {
    const words = line.split(" =")[0]!.split(" ");
    return [...words, "=", ...forfeits(words)].join(" ");
  });
  assert.deepEqual(found, cases);
});
