// What `renew` keeps of the time before it.

import assert from "node:assert/strict";
import { test } from "node:test";
import { MATCH_ID, framed, items, scripted } from "./support/script.js";

const [DISPLACED, BAD_TICKET] = [4, 7];
const [LEFT, ASSIGNED] = [items.left(0), Uint8Array.of(3, 0, 0)];
const payload = Uint8Array.of(7);
const pass = (ticket: string) => ({ match_id: MATCH_ID, seat: 0, ticket, edges: [] });

test("a game that takes its seat back numbers its inputs clear of the other game's", (t) => {
  const { client, log, newest } = scripted(t);
  newest().open().welcome().bye(DISPLACED, "superseded:");
  client.renew(pass("T"));
  assert.throws(() => client.send(payload), { why: "not_joined" });
  newest().open().welcome({ head: 1, firstSeq: 9000 });
  assert.equal(client.send(payload), 9000);
  newest().turns(log.add(items.input(0, 1, [7])));
  assert.equal(client.stats().inputsWaiting, 1);
});

test("no input is saved by a turn that closed before it was sent", (t) => {
  const { client, log, newest, play, wait } = scripted(t);
  newest().open().welcome().reset();
  client.renew(pass("U"));
  const seq = client.send(payload);
  wait(100);
  newest().open().welcome({ head: 1, firstSeq: 9000 });
  newest().turns(log.add(items.input(0, seq, [7])));
  assert.deepEqual(play("input_saved", "input_lost"), [{ kind: "input_lost", seq }]);
});

test("a game that takes its seat back outlasts the other game's one return", (t) => {
  const { client, newest, stallPage, wait } = scripted(t);
  newest().open().welcome().bye(DISPLACED, "superseded:");
  stallPage(31_000);
  client.renew(pass("T"));
  for (const isOver of [false, true]) {
    newest().open().welcome().bye(DISPLACED);
    wait(100);
    assert.equal(client.isOver, isOver);
  }
});

test("a game that is renewed before it fails does not take a substitute's `left` for its own", (t) => {
  const { client, log, newest, wait } = scripted(t);
  newest().open().welcome().reset();
  client.renew(pass("2.U"));
  wait(100);
  newest().open().welcome({ head: 4 });
  newest().turns(...[LEFT, ASSIGNED, LEFT, ASSIGNED].map((it) => log.add(it)));
  assert.equal(client.canSend, true);
});

test("a game that has failed for any reason is renewed with a new login", (t) => {
  const { client, newest, wait } = scripted(t);
  newest().open().welcome().reset();
  for (wait(100); !client.isOver; wait(100)) newest().open().bye(BAD_TICKET);
  client.renew(pass("U"));
  const heard = newest().open().welcome({ firstSeq: 9000 }).heardAll();
  const isNamed = (firstSeq: number) => heard.includes(framed({ kind: "login", firstSeq })[0]!);
  assert.deepEqual([1, 9000].map(isNamed), [false, true]);
});

test("a new occupancy joins again if its old backlog has outrun the room's numbers", (t) => {
  const { client, newest, wait } = scripted(t);
  newest().open().welcome();
  for (let count = 0; count < 1000; count++) client.send(payload);
  for (const occupancy of [0, 1]) client.renew({ ...pass(`2.${occupancy}`), occupancy });
  for (const firstSeq of [513, 1025]) {
    assert.equal(client.canSend, false);
    wait(100);
    newest().open().welcome({ firstSeq });
  }
  assert.equal(client.send(payload), 1025);
});

test("an assignment whose pass named no occupancy is not taken for a new one later", (t) => {
  const { client, newest } = scripted(t);
  newest().open().welcome();
  client.renew({ ...pass("A"), occupancy: 0 });
  client.renew(pass("B"));
  client.renew({ ...pass("C"), occupancy: 1 });
  assert.equal(client.canSend, true);
});
