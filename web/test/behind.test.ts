// A game that is so far behind that the client has no room for more turns.

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { framed, items, scripted } from "./support/script.js";

const ENDED = 0;
const LARGE = items.input(1, 0, Array(200_000).fill(0));
/** So many large turns fill the queue. */
const KEPT = 84;

const helloFrom = (turn: number) =>
  framed({ kind: "hello", version: 1, ticket: "T", start: { kind: "turn", turn } })[0];

/** A client that has been sent 90 large turns, and has played none. */
function behind(t: TestContext, seat: number | null) {
  const script = scripted(t, seat, { fromSeed: true });
  for (let count = 0; count < 90; count++) script.log.add(LARGE);
  const edge = script.newest().open().welcome({ seat, head: 90 });
  return { ...script, edge: edge.turns(...script.log.turns) };
}

test("a player that is far behind keeps its connection, and asks for the rest later", (t) => {
  const { client, dialed, edge, log, newest, play, wait } = behind(t, 0);
  for (let count = 0; count < 400; count++) {
    wait(100);
    edge.turns(log.add());
  }
  assert.deepEqual([edge.closed, dialed.length], [false, 1]);
  const [ping] = framed({ kind: "ping", token: 0 });
  assert.ok(edge.heard().filter((it) => it === ping).length >= 7);
  play();
  wait(20);
  const second = newest().open();
  assert.equal(second.heard()[0], helloFrom(KEPT));
  second.welcome({ head: log.turns.length }).turns(...log.turns.slice(KEPT));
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
  test(`a ${who} that is far behind at the end shows every few seconds that it is reading`, (t) => {
    const { client, dialed, edge, log, newest, play, wait } = behind(t, seat);
    edge.turns(log.add(items.ended)).bye(ENDED);
    for (let visit = 0; visit < 3; visit++) {
      wait(4900);
      assert.deepEqual([newest().closed, dialed.length], [true, 1 + visit]);
      wait(200);
      assert.equal(newest().open().heard()[0], helloFrom(KEPT + visit));
      newest().welcome({ seat, head: 91 });
      newest().turns(...log.turns.slice(KEPT + visit));
    }
    play();
    wait(20);
    newest().open().welcome({ seat, head: 91 });
    newest().turns(...log.turns.slice(KEPT + 3));
    assert.deepEqual(play("failed", "ended"), [{ kind: "ended" }]);
    assert.equal(client.playedTurns, 91);
  });
}
