// A game whose world goes wrong: what it is told, and its reload.

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import type { Start } from "./support/messages.js";
import { claimOf } from "./support/packing.js";
import { Writer } from "./support/postcard.js";
import { linkOf } from "./support/replays.js";
import { counting, framed, isAside, items, scripted } from "./support/script.js";

const STALL = "07";
const NEWS = ["out_of_sync", "resyncing", "snapshot_rejected", "caught_up", "ended"] as const;
const hello = (start: Start) => framed({ kind: "hello", version: 3, ticket: "T", start })[0];

/** Seat 0, which has begun from the snapshot of turn 2 and played turn 10. Its hash of that is 111, not 11. */
function goneWrong(t: TestContext, resync = true) {
  const scene = scripted(t, 0, { resync });
  const { log, newest, play, runner } = scene;
  const news = () => play(...NEWS).map((it) => it.kind);
  const welcome = () => newest().open().welcome({ head: log.turns.length });
  const serve = (turn: number) => {
    const turns = BigInt(turn + 1);
    const state = counting.save({ turns });
    welcome()
      .snapshot(claimOf(turn, turns, state), linkOf(log.turns[turn]!), state)
      .turns(...log.turns.slice(turn + 1));
    return news();
  };
  const turn = (...parts: Uint8Array[]) => (newest().turns(log.add(...parts)), news());
  while (log.turns.length < 5) log.add();
  serve(2);
  runner.world!.turns += 100n;
  while (log.turns.length < 11) turn();
  return { ...scene, news, welcome, serve, turn };
}

const FLAG = items.diverged(10, [111n, 11n, 11n]);
const vouch = (turns: bigint) =>
  framed({ kind: "vouch", claim: claimOf(11, turns, counting.save({ turns })) })[0]!;

test("a restored game with `resync` off is told, and keeps its world as evidence", (t) => {
  const { newest, turn } = goneWrong(t, false);
  assert.deepEqual(turn(FLAG, items.snapshotDue), ["out_of_sync"]);
  assert.ok(newest().heard().includes(vouch(112n)));
});

test("a game that blames its snapshot is told", (t) => {
  assert.deepEqual(goneWrong(t).turn(FLAG), ["out_of_sync", "resyncing", "snapshot_rejected"]);
});

test("a world is saved before its snapshot is blamed, and the next gives no second word", (t) => {
  const { newest, serve, turn } = goneWrong(t);
  turn(items.diverged(2, [3n, 9n, 9n]), items.snapshotDue);
  serve(1);
  const heard = newest().heard();
  assert.deepEqual([heard.includes(vouch(112n)), heard.includes(vouch(12n))], [true, false]);
});

test("a restored player that is outvoted at the end is told, and keeps its final hash", (t) => {
  const { client, turn } = goneWrong(t);
  turn(items.ending);
  const ended = new Writer().u32(1).u32(11).u32(3);
  [112n, 12n, 12n].forEach((hash, seat) => ended.u8(seat).hash(hash));
  assert.deepEqual([turn(ended.finish()), client.finalHash], [["out_of_sync", "ended"], 112n]);
});

test("the final hash that a player has reported outlives its world", (t) => {
  const { client, newest, news, serve, turn } = goneWrong(t);
  turn(items.ending);
  newest().say(new Writer().u32(10).u32(2));
  assert.deepEqual(
    [[...serve(1), ...news()], client.finalHash],
    [["snapshot_rejected", "caught_up"], 112n],
  );
});

test("a reload that is offered an old snapshot, or none, plays on and asks again", (t) => {
  const { client, log, newest, news, runner, serve, turn, welcome } = goneWrong(t);
  assert.deepEqual(turn(FLAG, items.snapshotDue), ["out_of_sync", "resyncing"]);
  const playUntilItAsks = () => {
    for (const edge = newest(); edge === newest(); assert.deepEqual(turn(), [])) {
      assert.ok(log.turns.length < 1000, "it has given up");
    }
  };
  for (const hasSnapshot of [true, false, true, true, false]) {
    playUntilItAsks();
    assert.equal(client.playedTurns, log.turns.length);
    if (!hasSnapshot) welcome().turns(...log.turns);
    assert.deepEqual(hasSnapshot ? serve(2) : news(), []);
    assert.equal(welcome().heard()[0], hello({ kind: "turn", turn: log.turns.length }));
    assert.deepEqual(runner.world, { turns: BigInt(log.turns.length + 100) });
  }
  playUntilItAsks();
  assert.deepEqual(serve(11), ["caught_up"]);
  assert.deepEqual(runner.world, { turns: BigInt(log.turns.length) });
});

test("a reload does not stand still while its snapshot is uploaded", (t) => {
  const { log, newest, turn, wait, welcome } = goneWrong(t);
  turn(FLAG, items.snapshotDue);
  for (const edge = newest(); edge === newest();) turn();
  const asked = welcome();
  for (let ms = 0; asked === newest(); ms += 200) {
    assert.ok(ms < 1500, "the game stands still");
    wait(200);
    asked.alive();
    wait(0);
  }
  assert.equal(welcome().heard()[0], hello({ kind: "turn", turn: log.turns.length }));
});

test("a reload keeps asking for the upload under way, and waits for it only the tenth time", (t) => {
  const { newest, turn, wait, welcome } = goneWrong(t);
  turn(FLAG, items.snapshotDue);
  let first: unknown;
  for (let request = 1; request <= 10; request++) {
    for (const edge = newest(); edge === newest();) turn();
    const [asked, waits] = [welcome(), request === 10];
    const [greeting] = asked.heard();
    assert.equal(greeting, (first ??= greeting));
    for (let ms = 0; asked === newest() && ms < 5000; ms += 200)
      (wait(200), asked.alive(), wait(0));
    assert.equal(asked === newest(), waits);
    if (!waits) welcome();
  }
});

test("a slow reload is not reported as a stall of the player's line", (t) => {
  const { client, dialed, newest, serve, turn, wait } = goneWrong(t);
  turn(FLAG, items.snapshotDue);
  for (const edge = newest(); edge === newest();) turn();
  wait(400);
  serve(11);
  turn();
  turn();
  client.send(Uint8Array.of(1));
  turn();
  const told = dialed.flatMap((edge) => edge.heardAll()).filter(isAside);
  assert.ok(told.length > 0);
  assert.deepEqual(
    told.filter((it) => it.startsWith(STALL, 22)),
    [],
  );
});

for (const [name, next, told] of [
  ["backs the game, however late", items.diverged(0, [1n, 9n, 1n]), []],
  ["contradicts it too", items.diverged(0, [1n, 9n, 9n]), ["out_of_sync"]],
  ["leaves", items.left(2), ["out_of_sync"]],
] as const) {
  test(`a tie is only disputed until the silent seat ${name}`, (t) => {
    const { log, newest, play } = scripted(t);
    const edge = newest().open().welcome().turns(log.add());
    const news = () => play("disputed", "out_of_sync").map((it) => it.kind);
    edge.turns(log.add(items.diverged(0, [1n, 9n])));
    assert.deepEqual(news(), ["disputed"]);
    while (log.turns.length < 300) edge.turns(log.add());
    assert.deepEqual(news(), []);
    edge.turns(log.add(next));
    assert.deepEqual(news(), told);
  });
}
