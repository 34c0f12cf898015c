// The client against scripted edges: what it does when they die, stall or lie.

import assert from "node:assert/strict";
import { test } from "node:test";
import type { ClientMessage, Start } from "../sdk/src/messages.js";
import { claimOf, pack } from "../sdk/src/packing.js";
import { Writer } from "../sdk/src/postcard.js";
import { counting, framed, items, scripted, SILENCE_MS } from "./support/script.js";

const NEWEST: Start = { kind: "snapshot", before: 2 ** 32 - 1 };

const hello = (start: Start): ClientMessage => ({ kind: "hello", version: 1, ticket: "T", start });
const from = (turn: number) => hello({ kind: "turn", turn });

test("silence starts a race of the other edges, and a false alarm costs no turn", (t) => {
  const { client, dialed, log, newest, play, wait } = scripted(t);
  const first = newest().open().welcome();
  wait(SILENCE_MS);
  assert.equal(dialed.length, 1);
  wait(1020);
  assert.equal(dialed.map(({ url }) => url).join(""), "abc");
  first.turns(log.add());
  play();
  assert.deepEqual([client.playedTurns, first.closed], [1, false]);
  const third = newest().open().welcome({ head: 1 });
  assert.equal(third.heard()[0], framed(from(1))[0]);
  assert.deepEqual([client.edge, ...dialed.map(({ closed }) => closed)], [3, true, true, false]);
});

test("a snapshot is named on each connection, and given up when it is withdrawn", (t) => {
  const { log, newest, play, wait } = scripted(t, null);
  const links = Array.from({ length: 40 }, () => (log.add(), log.link));
  const state = counting.save({ turns: 11n });
  const first = newest().open().welcome({ seat: null, head: 40 });
  first.snapshot(claimOf(10, 11n, state), links[10]!, state).turns(...log.turns.slice(11));
  assert.deepEqual(first.heard(), framed(hello(NEWEST), { kind: "loaded", turn: 10 }));
  first.reset();
  wait(20);
  // The edge may send the rest of the match with its welcome, and then no later word is in time.
  const second = newest().open();
  assert.deepEqual(second.heard(), framed(from(40), { kind: "loaded", turn: 10 }));
  assert.equal(second.sends, 1, "they travel together");
  second.welcome({ seat: null, head: 40 });
  assert.deepEqual(second.heard(), framed());
  second.say(new Writer().u32(10).u32(10));
  assert.deepEqual(play("snapshot_rejected"), [{ kind: "snapshot_rejected", turn: 10 }]);
  wait(20);
  assert.deepEqual(newest().open().heard(), framed(hello({ kind: "snapshot", before: 40 })));
});

test("a game that stops playing holds a bounded number of turns, and misses none", (t) => {
  const { client, dialed, log, newest, play, wait } = scripted(t, null, { fromSeed: true });
  const edge = newest().open().welcome({ seat: null });
  const large = items.input(1, 0, Array(200_000).fill(0));
  while (!edge.closed && log.turns.length < 100) edge.turns(log.add(large));
  wait(2000);
  assert.deepEqual([edge.closed, dialed.length], [true, 1]);
  play();
  wait(20);
  assert.equal(client.playedTurns, log.turns.length);
  assert.deepEqual(newest().open().heard(), framed(from(log.turns.length)));
});

test("after a late turn, the next is held back so that the pace stays even", (t) => {
  const { client, log, newest, play, wait } = scripted(t, 0, { jitterBuffer: true });
  const edge = newest().open().welcome().turns(log.add());
  wait(160);
  edge.turns(log.add());
  wait(40);
  edge.turns(log.add());
  wait(50);
  play();
  assert.equal(client.playedTurns, 2);
  wait(10);
  play();
  assert.equal(client.playedTurns, 3);
});

test("a stall too long to hide leaves no delay behind", (t) => {
  const { client, log, newest, play, wait } = scripted(t, 0, { jitterBuffer: true });
  const edge = newest().open().welcome().turns(log.add());
  for (const gap of [380, 0, 0, 20, 100]) {
    wait(gap);
    edge.turns(log.add());
    play();
    assert.equal(client.playedTurns, log.turns.length);
  }
});

test("the final hash is that of the turn with `ending`, as the server records it", (t) => {
  const { client, log, newest, play, runner } = scripted(t);
  const turns = [log.add(), log.add(items.ending), log.add(), log.add(items.ended)];
  const edge = newest().open().welcome();
  edge.turns(...turns);
  assert.equal(client.finalHash, null);
  play();
  assert.deepEqual([client.finalHash, runner.world], [null, { turns: 1n }]);
  play();
  assert.deepEqual([client.finalHash, runner.world], [2n, { turns: 4n }]);
});

test("a match that is suspended says so, just before its end", (t) => {
  const nobodyAsks = Uint8Array.of(1, 5, 0);
  const { log, newest, play } = scripted(t);
  const last = [log.add(nobodyAsks), log.add(items.requestedEnding, nobodyAsks)];
  const edge = newest()
    .open()
    .welcome()
    .turns(...last);
  const told = () => [1, 2].flatMap(() => play("suspended", "ended"));
  assert.deepEqual(told(), []);
  edge.turns(log.add(items.ended));
  assert.deepEqual(told(), [{ kind: "suspended" }, { kind: "ended" }]);
});

test("a game that the backend's end decides can give its outcome ahead of its final hash", (t) => {
  const { client, log, newest, play, runner } = scripted(t);
  const edge = newest().open().welcome().turns(log.add());
  play();
  client.send(Uint8Array.of(0)); // The report of turn 0 goes with it.
  edge.heard();
  edge.turns(log.add(items.requestedEnding), log.add());
  play();
  assert.deepEqual(runner.world, { turns: 2n });
  const outcome = Uint8Array.of(1);
  client.finishWith(outcome);
  play();
  const finalHash = { kind: "report", turn: 1, hash: 2n } as const;
  assert.deepEqual(
    edge.heard(),
    framed({ kind: "outcome", outcome }, { kind: "finish" }, finalHash),
  );
});

test("every player outside a majority is told, even if there is none or the flag is late", (t) => {
  const { log, newest, play } = scripted(t);
  const edge = newest().open().welcome().turns(log.add());
  const told = (...hashes: bigint[]) => {
    edge.turns(log.add(items.diverged(0, hashes)));
    return play("out_of_sync").length === 1;
  };
  for (const wait of [0, 300]) {
    for (let turn = 0; turn < wait; turn++) edge.turns(log.add());
    assert.ok(told(1n, 2n) && told(1n, 2n, 3n) && told(1n, 1n, 2n, 2n) && told(1n, 2n, 2n));
    assert.ok(!told(1n, 1n, 2n));
  }
});

test("a seat that gave two hashes counts once, and backs neither", (t) => {
  const { log, newest, play } = scripted(t);
  const edge = newest().open().welcome().turns(log.add());
  const told = (hashes: bigint[], seats: number[]) => {
    edge.turns(log.add(items.diverged(0, hashes, seats)));
    return play("out_of_sync").length === 1;
  };
  assert.ok(!told([1n, 1n, 2n, 3n], [0, 1, 2, 2]), "two seats of three are a majority");
  assert.ok(told([1n, 1n, 2n], [0, 1, 1]), "a duel has none");
});

test("a rival's second hash does not make a player give up a snapshot that it backs", (t) => {
  const { log, newest, play } = scripted(t);
  const links = Array.from({ length: 40 }, () => (log.add(), log.link));
  log.add(items.diverged(10, [11n, 11n, 99n], [0, 1, 1]));
  const state = counting.save({ turns: 11n });
  const edge = newest().open().welcome({ seat: 0, head: 40 });
  edge.snapshot(claimOf(10, 11n, state), links[10]!, state).turns(...log.turns.slice(11));
  assert.deepEqual(play("snapshot_rejected"), []);
});

test("a client that cannot get in says so, and why", (t) => {
  const { client, newest, play, wait } = scripted(t);
  newest().dispatchEvent(Object.assign(new Event("error"), { message: "unknown issuer" }));
  wait(3000);
  assert.deepEqual(play("interrupted"), [{ kind: "interrupted" }]);
  assert.equal(client.lastError?.message, "a: unknown issuer");
  wait(6000);
  assert.deepEqual(play("interrupted"), []);
  assert.match(client.lastError!.message, /no answer came/);
});

test("a game may change the spec that it is given, and the memory that it has saved", (t) => {
  const { client, log, newest, wait } = scripted(t);
  newest().open().welcome();
  const begin = client.nextRequest();
  assert.equal(begin?.kind, "begin");
  begin.spec.seed++;
  client.spec!.turnHz++;
  newest().turns(log.add(items.snapshotDue)).reset();
  const world = Buffer.of(1, 2, 3);
  client.save(0, 1n, world);
  world.fill(9);
  wait(20);
  const edge = newest().open().welcome({ head: 1 });
  assert.equal(edge.closed, false);
  edge.heard();
  edge.say(new Writer().u32(5).u32(0));
  const bytes = pack(Uint8Array.of(1, 2, 3));
  const upload = { kind: "upload", turn: 0, packedLen: bytes.length, offset: 0, bytes } as const;
  assert.deepEqual(edge.heard(), framed(upload, { kind: "ping", token: 1 }));
});

test("no edge is waited for so long that a failover would be late", (t) => {
  const { dialed, log, wait } = scripted(t);
  const edge = dialed[0]!.open();
  wait(300);
  edge.welcome().turns(log.add()).advice(true);
  wait(620);
  assert.equal(dialed.length, 1);
  // On a path this long, it is time to race once a turn is 500 ms late.
  wait(160);
  assert.equal(dialed.length, 2);
});

for (const isResumed of [false, true]) {
  test(`an old flag is ${isResumed ? "dropped if" : "told unless"} the match starts again`, (t) => {
    const { log, newest, play } = scripted(t);
    const edge = newest().open().welcome({ head: 2 });
    edge.turns(log.add(), log.add(items.diverged(0, [1n, 2n])));
    const told = play("out_of_sync");
    edge.turns(isResumed ? log.add(items.started) : log.add());
    assert.equal([...told, ...play("out_of_sync")].length, isResumed ? 0 : 1);
  });
}

for (const hasAnother of [false, true]) {
  test(`an old flag that later reports overturned is dropped${hasAnother ? ", and no other" : ""}`, (t) => {
    const { log, newest, play } = scripted(t, null);
    const edge = newest().open().welcome({ head: 14 });
    while (log.turns.length < 11) log.add();
    log.add(items.diverged(0, [9n, 1n, 9n]));
    log.add(...(hasAnother ? [items.diverged(10, [9n, 9n])] : []));
    log.add(items.diverged(0, [9n, 1n, 9n, 1n, 1n]));
    log.add();
    edge.turns(...log.turns);
    assert.deepEqual(play("out_of_sync"), hasAnother ? [{ kind: "out_of_sync", turn: 10 }] : []);
  });
}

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
