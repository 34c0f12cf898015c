// What must hold where JavaScript meets WebAssembly: bad values, exceptions and memory.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setImmediate } from "node:timers/promises";
import { setFlagsFromString } from "node:v8";
import { runInNewContext } from "node:vm";
import { initSync } from "../sdk/core/client.js";
import { adjudicate, checkDeterminism, Client, Malformed } from "../sdk/src/index.js";
import { Writer } from "./support/postcard.js";
import { fromSketch } from "./support/replays.js";
import { counting, Edge, items, MATCH_ID, scripted } from "./support/script.js";

const PASS = { match_id: MATCH_ID, seat: 0, ticket: "T", edges: [{ node: 1, websocket: "a" }] };

function duel() {
  const all = [{ kind: "started", present: [0, 1] }, { kind: "ending" }];
  const turns = [...all, { kind: "ended", hashes: [] }].map((it) => ({ items: [it] }));
  return fromSketch({ turns, result: { seats: [{ outcome: null }, { outcome: null }] } });
}

test("a pass, an option or a hash that is not valid gets an error, and the client plays on", (t) => {
  const { client, log, newest, play } = scripted(t);
  for (const wrong of [{ match_id: "xy" }, { seat: -1 }, { ticket: undefined }, { edges: 7 }]) {
    assert.throws(() => new Client({ ...PASS, ...wrong } as never), /the pass is not valid/);
    assert.throws(() => client.renew({ ...PASS, ...wrong } as never), /the pass is not valid/);
  }
  assert.throws(() => new Client(PASS, { build: 7 as never }), /an option is not valid/);
  for (const hash of [-1n, 1n << 64n]) assert.throws(() => client.report(0, hash), RangeError);
  assert.throws(() => client.signal([256], Uint8Array.of()), { why: "bad_seat" });
  newest().open().welcome().turns(log.add(items.ended));
  assert.deepEqual(play("ended"), [{ kind: "ended" }]);
});

test("what a game is handed stays whole when the module's memory grows", (t) => {
  const { client, log, newest } = scripted(t);
  newest()
    .open()
    .welcome()
    .turns(log.add(items.input(1, 1, [7, 8])));
  const [, request] = [client.nextRequest(), client.nextRequest()];
  const { memory } = initSync({ module: new Uint8Array() });
  const before = memory.buffer.byteLength;
  client.save(0, 1n, new Uint8Array(before));
  assert.ok(memory.buffer.byteLength > before && request?.kind === "play");
  const input = { kind: "input", seat: 1, seq: 1, payload: Uint8Array.of(7, 8) };
  assert.deepEqual([request.turn.bytes, request.turn.items], [log.turns[0], [input]]);
});

test("clients that have been closed and dropped give their memory back", async () => {
  setFlagsFromString("--expose-gc");
  const state = new Uint8Array(1 << 20);
  const playOne = () => {
    const edge = new Edge("a");
    const client = new Client(PASS, { dial: () => edge as never });
    edge.open().welcome();
    client.save(0, 1n, state);
    client.close();
  };
  playOne();
  const { memory } = initSync({ module: new Uint8Array() });
  const before = memory.buffer.byteLength;
  for (let count = 0; count < 60; count++) {
    playOne();
    await setImmediate();
    runInNewContext("gc")();
  }
  assert.ok(memory.buffer.byteLength - before < 20 << 20);
});

test("a client that is closed hands out nothing more, and cannot be renewed", (t) => {
  const { client, dialed, log, newest, wait } = scripted(t);
  newest().open().welcome().turns(log.add());
  client.close();
  client.renew(PASS);
  wait(5000);
  assert.deepEqual([client.nextRequest(), client.isOver, client.canSend], [null, true, false]);
  assert.deepEqual(
    dialed.map((edge) => edge.closed),
    [true],
  );
});

test("an edge that has no WebSocket is never dialled, though a `move` names it first", (t) => {
  const { client, dialed, newest, play, wait } = scripted(t);
  const tcpOnly = new Writer().u32(8).u32(1).u32(9).u8(1).string("x:1").u8(0).u8(0).u8(0);
  newest().open().welcome().say(tcpOnly);
  wait(100);
  assert.ok(dialed.length > 1 && dialed.every(({ url }) => "abc".includes(url) && url !== ""));
  assert.deepEqual([play("failed"), client.lastError], [[], null]);
  const notice = new Client({ ...PASS, edges: [{ node: 1, tcp: "x:1" }] }).nextNotice();
  assert.ok(notice?.kind === "failed" && notice.failure.why === "no_edges");
});

test("an error of the game's comes out of a referee unchanged, and harms no later ruling", () => {
  const [replay, bug] = [duel(), new Error("a bug")];
  const fail = () => {
    throw bug;
  };
  const isBug = (error: unknown) => error === bug;
  for (let count = 0; count < 2000; count++) {
    assert.throws(() => adjudicate({ ...counting, step: fail }, replay, () => null), isBug);
  }
  assert.throws(() => adjudicate(counting, replay, fail), isBug);
  for (const broken of [{ begin: fail }, { hash: fail }, { save: fail }]) {
    const game = { ...counting, ...broken };
    assert.throws(() => checkDeterminism(game, replay.spec, replay.turns), isBug);
  }
  assert.equal(adjudicate(counting, structuredClone(replay), () => null).resumeFrom, 1);
  const cut = { ...replay, turns: replay.turns.slice(1) };
  assert.throws(() => adjudicate(counting, cut, () => null), Malformed);
});
