// What a client tells the servers of its stalls and its lag, and the pings that it gets in return.

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { Writer } from "./support/postcard.js";
import { MATCH_ID, framed, isAside, items, scripted } from "./support/script.js";

const DISPLACED = 4;

function playing(t: TestContext) {
  const script = scripted(t);
  const edge = script.newest().open().welcome();
  script.play();
  edge.heardAll();
  const turnAfter = (ms: number, ...parts: Uint8Array[]) => {
    for (; ms > 0; ms -= 50) (script.wait(50), edge.alive());
    edge.turns(script.log.add(...parts));
  };
  turnAfter(0, items.started);
  return { ...script, edge, turnAfter };
}

test("a stall is reported with the next message, and a pause is none", (t) => {
  const { client, edge, turnAfter, play } = playing(t);
  turnAfter(250, items.paused);
  turnAfter(3000, items.resumed);
  turnAfter(300);
  turnAfter(100);
  play();
  assert.deepEqual(edge.heardAll().filter(isAside), []);
  const sends = edge.sends;
  client.send(Uint8Array.of(1));
  const stall = framed({ kind: "stall", turn: 3, waitMs: 300, agoMs: 100 });
  const heard = edge.heardAll();
  assert.deepEqual(heard.filter(isAside), stall);
  assert.equal(edge.sends - sends, 1);
});

test("a game tells when it is behind, and reads every seat's ping and lag", (t) => {
  const { client, edge, turnAfter } = playing(t);
  for (let turn = 1; turn < 30; turn++) turnAfter(100);
  client.send(Uint8Array.of(1));
  assert.deepEqual(edge.heardAll().filter(isAside), framed({ kind: "lag", turns: 30 }));
  edge.say(new Writer().u32(17).u32(2).u32(300).u32(30).u32(0).u32(0));
  assert.deepEqual(client.seatStats(0), { pingMs: 300, lagMs: 3000 });
  for (const seat of [1, 99]) assert.deepEqual(client.seatStats(seat), { pingMs: null, lagMs: 0 });
});

test("a game that has caught up before its next message still tells how far behind it was", (t) => {
  const { client, edge, turnAfter, play } = playing(t);
  for (let turn = 1; turn < 30; turn++) turnAfter(100);
  play();
  client.send(Uint8Array.of(1));
  const lags = framed({ kind: "lag", turns: 30 }, { kind: "lag", turns: 0 });
  assert.deepEqual(edge.heardAll().filter(isAside), lags);
});

test("the time in which the seat was another game's is no stall", (t) => {
  const { client, edge, log, newest, play, turnAfter, wait } = playing(t);
  turnAfter(100);
  edge.bye(DISPLACED, "superseded:");
  wait(20_000);
  client.renew({ match_id: MATCH_ID, seat: 0, ticket: "T", edges: [] });
  const next = newest().open().welcome({ head: 2 });
  next.heardAll();
  for (const ms of [0, 100, 300]) {
    for (let left = ms; left > 0; left -= 50) (wait(50), next.alive());
    next.turns(log.add());
  }
  play();
  client.send(Uint8Array.of(1));
  const stall = framed({ kind: "stall", turn: 4, waitMs: 300, agoMs: 0 });
  assert.deepEqual(next.heardAll().filter(isAside), stall);
});
