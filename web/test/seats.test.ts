// Which game holds a seat, and how it says goodbye.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Writer } from "./support/postcard.js";
import { MATCH_ID, framed, isAside, items, scripted, type Edge } from "./support/script.js";

const DISPLACED = 4;
const PASS = { match_id: MATCH_ID, seat: 0, ticket: "T", edges: [] };
const login = (firstSeq: number) => framed({ kind: "login", firstSeq });
const asides = (edge: Edge) => edge.heardAll().filter(isAside);

test("a game that is superseded fails, and takes its seat back only when renewed", (t) => {
  const { client, dialed, newest, play, wait } = scripted(t);
  assert.deepEqual(asides(newest().open().welcome({ firstSeq: 5 })), login(5));
  for (const firstSeq of [600, null]) {
    newest().reset();
    wait(100);
    assert.deepEqual(asides(newest().open()), login(5));
    if (firstSeq) assert.deepEqual(asides(newest().welcome({ firstSeq })), []);
  }
  newest().bye(DISPLACED, "superseded: a later game has the seat");
  wait(5000);
  assert.deepEqual([play("failed").length, dialed.length], [1, 3]);
  client.renew(PASS);
  assert.deepEqual(asides(newest().open()), []);
  assert.deepEqual(asides(newest().welcome({ firstSeq: 2000 })), login(2000));
});

test("a pass for another match or seat is refused, and changes nothing", (t) => {
  const { client, newest } = scripted(t);
  for (const other of [{ match_id: "01".repeat(16) }, { seat: 1 }, { seat: null }]) {
    assert.throws(() => client.renew({ ...PASS, ticket: "U", ...other }), /another match or seat/);
  }
  const start = { kind: "snapshot", before: 2 ** 32 - 1 } as const;
  const hello = framed({ kind: "hello", version: 3, ticket: "T", start });
  assert.deepEqual(newest().open().heard(), hello);
});

test("a game that catches up through the match's end dates its outcome before `ending`", (t) => {
  const { client, log, newest, play, wait } = scripted(t);
  const outcome = Uint8Array.of(7);
  const dated = framed({ kind: "played", turns: 2 }, { kind: "outcome", outcome }).join();
  newest().open().welcome().turns(log.add(), log.add(), log.add(items.ending), log.add());
  for (let connections = 0; connections < 2; connections++) {
    play();
    client.finishWith(outcome);
    assert.ok(newest().heardAll().join().includes(dated));
    newest().reset();
    wait(100);
    newest().open().welcome({ head: 4 });
  }
});

test("a game whose leave is refused plays on, and may leave again", (t) => {
  const { client, log, newest, play } = scripted(t);
  const edge = newest().open().welcome();
  for (const turns of [1, 2]) {
    edge.turns(log.add());
    play();
    client.leave();
    assert.deepEqual(
      edge.heardAll().slice(-2),
      framed({ kind: "played", turns }, { kind: "leave" }),
    );
    edge.say(new Writer().u32(14));
    assert.deepEqual([play("leave_refused").length, client.canSend], [1, true]);
  }
});
