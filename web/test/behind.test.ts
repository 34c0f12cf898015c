// A game that is many megabytes of turns behind.

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { framed, items, scripted } from "./support/script.js";

const ENDED = 0;
const LARGE = items.input(1, 0, Array(200_000).fill(0));

/** A client that has been sent 90 large turns, and has played none. */
function behind(t: TestContext, seat: number | null) {
  const script = scripted(t, seat, { fromSeed: true });
  for (let count = 0; count < 90; count++) script.log.add(LARGE);
  const edge = script.newest().open().welcome({ seat, head: 90 });
  return { ...script, edge: edge.turns(...script.log.turns) };
}

test("a player that is far behind keeps its connection, and every turn", (t) => {
  const { client, dialed, edge, log, play, wait } = behind(t, 0);
  for (let count = 0; count < 400; count++) {
    wait(100);
    edge.turns(log.add());
  }
  assert.deepEqual([edge.closed, dialed.length], [false, 1]);
  const [ping] = framed({ kind: "ping", token: 0 });
  assert.ok(edge.heard().filter((it) => it === ping).length >= 7);
  assert.deepEqual(play("failed", "interrupted"), []);
  assert.equal(client.playedTurns, log.turns.length);
});

test("a player that is far behind replaces an edge that has gone silent", (t) => {
  const { dialed, wait } = behind(t, 0);
  wait(1000);
  assert.equal(dialed.length, 2);
});

for (const seat of [0, null]) {
  const who = seat === null ? "spectator" : "player";
  test(`a ${who} that is far behind at the end needs no server to play the rest`, (t) => {
    const { client, dialed, edge, log, play, wait } = behind(t, seat);
    edge.turns(log.add(items.ended)).bye(ENDED);
    wait(15_000);
    assert.deepEqual([edge.closed, dialed.length], [true, 1]);
    assert.deepEqual(play("failed", "ended"), [{ kind: "ended" }]);
    assert.equal(client.playedTurns, 91);
  });
}
