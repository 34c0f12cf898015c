// A referee's check of the snapshots that a replay has no room to list.

import assert from "node:assert/strict";
import { test } from "node:test";
import { hexToBytes } from "@noble/hashes/utils.js";
import { adjudicate } from "../sdk/src/index.js";
import { fromSketch, remarksOf } from "./support/replays.js";

/** As the server writes the snapshots of turns 1, 3 and 0, whose hash is 7 and whose bytes are a 9. */
const UNLISTED =
  "01020102020000011fc8a6709bdbb84a8651eee00f4684e49d7822aa0f85b0a6f59db1acbe471d28e8f126df6ae68b02dc00617e629c8dd8241b3a2ee8f695442459ef8473a0bf750103";

test("a false snapshot that is not listed stops the ruling, and true ones excuse nobody", () => {
  const ended = { kind: "ended", hashes: [7n, 8n].map((hash, seat) => ({ seat, hash })) };
  const all = [[], [], [], [{ kind: "ending" }], [ended]];
  const replay = fromSketch({
    turns: all.map((items, number) => ({ number, items })),
    result: { seats: [{ outcome: null }, { outcome: null }] },
    remarks: remarksOf(0, 0, 0, 0, ...hexToBytes(UNLISTED)),
  });
  const game = { begin: () => null, step: () => {}, hash: () => 7n };
  const rule = (more: object) => adjudicate({ ...game, ...more }, replay, () => null).dishonest;
  assert.deepEqual([rule({}), rule({ save: () => Uint8Array.of(9) })], [[1], [1]]);
  for (const truth of [{ hash: () => 8n }, { save: () => Uint8Array.of(1) }]) {
    assert.throws(() => rule(truth), { why: "unlisted_forgery" });
  }
});
