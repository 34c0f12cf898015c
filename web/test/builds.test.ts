// Games and referees of another build than the match's.

import assert from "node:assert/strict";
import { test } from "node:test";
import { blake3 } from "@noble/hashes/blake3.js";
import { referenceGame } from "../game/game.js";
import { adjudicate, adjudicateRegardless, Client, readReplay } from "../sdk/src/index.js";
import type { Pass, Replay } from "../sdk/src/index.js";
import { join } from "./support/player.js";
import { MATCH_ID } from "./support/script.js";
import { startHosts, until } from "./support/server.js";
import { fromSketch } from "./support/replays.js";

const game = { begin: () => null, step: () => {}, hash: () => 0n, save: () => Uint8Array.of(7) };
const hashes = (all: bigint[]) => all.map((hash, seat) => ({ seat, hash }));

/** A duel whose turn 0 has these hashes flagged, and whose turn 1 has these final ones. Every true hash is 0. */
function duel(
  flagged: bigint[],
  final: bigint[],
  { outcome = false, ...rest } = {} as any,
): Replay {
  const all = [
    [],
    [{ kind: "diverged", turn: 0, hashes: hashes(flagged) }, { kind: "ending" }],
    [{ kind: "ended", hashes: hashes(final) }],
  ];
  const seats = [
    { outcome: outcome ? Uint8Array.of(1) : null, turnsAtOutcome: 2 },
    { outcome: null },
  ];
  return fromSketch({
    spec: { build: rest.build },
    turns: all.map((items, number) => ({ number, items })),
    result: { seats },
    remarks: { reissuedAt: [], snapshots: rest.snapshots },
  });
}

function dishonest(replay: Replay, build?: string): number[] | string {
  try {
    return adjudicate({ ...game, ...(build && { build }) }, replay, () => null).dishonest;
  } catch (error) {
    return (error as { why: string }).why;
  }
}

test("a referee that matches no seat blames nobody", () => {
  for (const replay of [
    duel([], [9n]),
    duel([0n, 8n], [9n, 9n]),
    duel([], [], { outcome: true }),
  ]) {
    assert.equal(dishonest(replay), "matches_no_seat");
    assert.ok(adjudicateRegardless(game, replay, () => null).forfeits.includes(0));
  }
  assert.deepEqual(dishonest(duel([8n, 9n], [0n])), [0, 1]);
  assert.deepEqual(dishonest(duel([9n, 0n], [9n])), [0]);
});

test("a referee that only saves other bytes blames nobody, unless its build is the match's", () => {
  const snapshots = [{ turn: 0, hash: 0n, seats: [0], digest: blake3(Uint8Array.of(8)) }];
  assert.equal(dishonest(duel([], [0n, 0n], { snapshots })), "matches_no_seat");
  assert.deepEqual(dishonest(duel([], [0n, 0n], { snapshots, build: "1" }), "1"), [0]);
});

test("a referee whose patch shows only after a snapshot blames nobody", () => {
  const snapshots = [
    { turn: 0, hash: 0n, seats: [0, 1], digest: blake3(Uint8Array.of(7)) },
    { turn: 1, hash: 9n, seats: [0, 1], digest: blake3(Uint8Array.of(8)) },
  ];
  assert.equal(dishonest(duel([], [9n, 9n], { snapshots })), "matches_no_seat");
  assert.equal(dishonest(duel([], [9n, 9n], { snapshots, build: "1" }), "1"), "matches_no_seat");
  assert.equal(dishonest(duel([], [9n], { outcome: true, build: "1" }), "1"), "matches_no_seat");
});

test("only a referee of the build that a match names rules on it", () => {
  const replay = duel([], [], { outcome: true, build: "1" });
  const rulings = ["1", "2", undefined].map((build) => dishonest(replay, build));
  assert.deepEqual(rulings, [[0], "other_build", "other_build"]);
});

test("a game of another build or of none fails before it dials", () => {
  const dial = () => assert.fail("it has dialled");
  const pass = {
    match_id: MATCH_ID,
    seat: 0,
    ticket: "T~2~",
    edges: [{ node: 1, websocket: "a" }],
  };
  for (const [build, end] of [
    ["1", "is 1"],
    [undefined, "names no `build`"],
  ]) {
    for (const caches of [[], ["cache"]]) {
      const notice = new Client({ ...pass, caches }, { dial, fetch: dial, build }).nextNotice();
      assert.ok(notice?.kind === "failed" && notice.failure.why === "other_build");
      assert.equal(notice.failure.message, `the match needs build 2 of the game, and this ${end}`);
    }
  }
});

test("the build that a match names plays it, and rules on its replay", async (t) => {
  const { api } = (await startHosts(t))[0]!;
  const [spec, own] = [
    { turn_hz: 30, build: "1.4+x" },
    { ...referenceGame, build: "1.4+x" },
  ];
  const { passes } = await api.json<{ passes: Pass[] }>("/v1/matches", { spec });
  const players = passes.map((pass) => join(t, api, pass, undefined, own).client);
  await until("they play", () => players.every((it) => it.playedTurns > 20));
  const match = `/v1/matches/${passes[0]!.match_id}`;
  await api.json(`${match}/end`, {});
  await until("the end", () => players.every((it) => it.isOver));
  const replay = readReplay(await api.bytes(`${match}/replay?codec=plain&version=2`));
  assert.deepEqual(adjudicate(own, replay, () => null).honest, [0, 1]);
  assert.throws(() => adjudicate(referenceGame, replay, () => null), { why: "other_build" });
});
