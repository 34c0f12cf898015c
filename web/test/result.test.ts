// Who forfeits a game that was never decided.

import assert from "node:assert/strict";
import { test } from "node:test";
import { adjudicate } from "../sdk/src/index.js";
import type { Replay } from "../sdk/src/replay.js";

/** The forfeits of an undecided duel that has these items, one to a turn. */
function forfeits(...items: { kind: string; seat: number }[]): number[] {
  const [started, ending] = [{ kind: "started", present: [0, 1] }, { kind: "ending" }];
  const all = [started, ...items, ending, { kind: "ended", hashes: [] }];
  const turns = all.map((item, number) => ({ number, items: [item] }));
  const seat = { noShow: false, removed: false, outcome: null };
  const replay = { turns, result: { seats: [seat, seat] } } as unknown as Replay;
  const game = { begin: () => null, step: () => {}, hash: () => 0n };
  return adjudicate(game, replay, () => null).forfeits;
}

test("a seat that quits forfeits, unless it comes back or is the last to go", () => {
  assert.deepEqual(forfeits({ kind: "left", seat: 1 }), [1]);
  assert.deepEqual(forfeits({ kind: "dropped", seat: 1 }, { kind: "left", seat: 0 }), [1]);
  assert.deepEqual(forfeits({ kind: "dropped", seat: 1 }, { kind: "joined", seat: 1 }), []);
});
