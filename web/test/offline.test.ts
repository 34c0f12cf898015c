// What needs no network: replays, seeking, saved states and the determinism check.

import assert from "node:assert/strict";
import { test } from "node:test";
import { withSample } from "../console/src/history.js";
import type { NodeStatus } from "../console/src/wire.js";
import { referenceGame } from "../game/game.js";
import { scramble } from "../game/mix.js";
import { Timeline } from "../game/timeline.js";
import { checkDeterminism, Malformed, readReplay, type Game } from "../sdk/src/index.js";
import { replayFile as fileOf } from "./support/replays.js";
import { counting, items, Log, SPEC } from "./support/script.js";

const replayFile = (turns: Uint8Array[]) => fileOf(SPEC, turns);

const log = new Log();
for (let turn = 0; turn < 800; turn++) {
  const order = [0, 1, 2, 3].map((at) => scramble(4 * turn + at) & 0xff);
  log.add(...(turn % 9 === 0 ? [items.input(scramble(turn) % 3, turn, order)] : []));
}
const replay = readReplay(replayFile(log.turns));

test("a replay with a changed byte or a missing turn is refused", () => {
  assert.deepEqual([replay.label, replay.turns.length], ["final", 800]);
  const file = replayFile(log.turns.slice(0, 5));
  file.forEach((byte, at) => assert.throws(() => readReplay(file.with(at, byte ^ 1)), Malformed));
  assert.throws(() => readReplay(replayFile(log.turns.toSpliced(3, 1))), /turn 3 is missing/);
});

test("a seek in either direction gives the world that playing from the seed gives", () => {
  const world = referenceGame.begin(replay.spec);
  const hashes = [referenceGame.hash(world)];
  for (const turn of replay.turns) {
    referenceGame.step(world, turn);
    hashes.push(referenceGame.hash(world));
  }
  const timeline = new Timeline(replay);
  for (const turns of [3, 800, 0, 499, 500, 250, 249, 751, 750, 1]) {
    assert.equal(referenceGame.hash(timeline.seek(turns)), hashes[turns]);
  }
});

test("the reference game refuses a state that it could not have saved", () => {
  const state = referenceGame.save(
    referenceGame.begin({ ...replay.spec, setup: "state_bytes=900" }),
  );
  assert.equal(referenceGame.load(state).stateBytes, 900);
  for (const bad of [
    state.subarray(0, 899),
    state.with(899, 1),
    state.with(0, 9),
    state.slice(0, 3),
  ]) {
    assert.throws(() => referenceGame.load(bad));
  }
});

test("the determinism check passes the reference game, and names each kind of bug", () => {
  const check = <World>(game: Game<World>) => checkDeterminism(game, replay.spec, replay.turns);
  assert.equal(check(referenceGame), referenceGame.hash(new Timeline(replay).seek(800)));
  let calls = 0;
  const step = (world: { turns: bigint }) => void (world.turns += BigInt(calls++));
  assert.throws(() => check({ ...counting, step }), /two runs from the same seed differ/);
  assert.throws(() => check({ ...counting, load: counting.begin as never }), /does not load/);
  const save = () => Uint8Array.of(calls++);
  assert.throws(() => check({ ...counting, save }), /save different bytes/);
  const load = (state: Uint8Array) => ({ ...counting.load(state), speed: 0n });
  const unsaved: Game<{ turns: bigint; speed: bigint }> = {
    ...{ ...counting, load, begin: () => ({ turns: 0n, speed: 1n }) },
    step: (world) => void (world.turns += world.speed),
  };
  assert.throws(() => check(unsaved), /is not saved/);
});

test("the determinism check passes a game that keeps its spec, and saves a view", () => {
  const game: Game<{ memory: Uint8Array }> = {
    begin: (spec) => ({ memory: Uint8Array.of(Number(spec.seed++ % 256n)) }),
    step: ({ memory }) => void memory[0]!++,
    hash: ({ memory }) => BigInt(memory[0]!),
    save: ({ memory }) => memory,
    load: (memory) => ({ memory }),
  };
  assert.equal(checkDeterminism(game, replay.spec, replay.turns), (7n + 800n) % 256n);
});

test("the determinism check gives the hash that players report at the end", () => {
  const short = new Log();
  for (const parts of [[], [items.ending], [], [items.ended]]) short.add(...parts);
  const { spec, turns } = readReplay(replayFile(short.turns));
  assert.equal(checkDeterminism(counting, spec, turns), 2n);
});

test("the console's rates come from counters, with a gap where a node restarted", () => {
  const node = (uptime_s: number, turns_saved: number) => {
    const counters = { uptime_s, turns_saved, commits: turns_saved, commit_us: 2000 * turns_saved };
    return [{ info: { id: 1 }, clients: 4, cpu_ms: 100 * uptime_s, ...counters } as NodeStatus];
  };
  const history = withSample(withSample([], 0, node(50, 1000)), 3000, node(53, 1030));
  const load = { clients: 4, turnsPerS: 10, commitMs: 2, cpuPercent: 10 };
  assert.deepEqual(history[1]!.loads.get(1), load);
  assert.deepEqual(withSample(history, 6000, node(1, 0))[2]!.loads.get(1), { clients: 4 });
});
