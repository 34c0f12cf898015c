// The client against scripted edges: what it does when they die, stall or lie.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Failure, SendError } from "../sdk/src/index.js";
import type { ClientMessage, Start } from "./support/messages.js";
import { claimOf, pack } from "./support/packing.js";
import { WINDOW_INPUTS } from "./support/messages.js";
import { Writer } from "./support/postcard.js";
import {
  MATCH_ID,
  counting,
  framed,
  items,
  Log,
  scripted,
  SILENCE_MS,
  WITH_JOIN,
} from "./support/script.js";

const [DISPLACED, BAD_TICKET] = [4, 7];
const NEWEST: Start = { kind: "snapshot", before: 2 ** 32 - 1 };

const hello = (start: Start): ClientMessage => ({ kind: "hello", version: 3, ticket: "T", start });
const from = (turn: number) => hello({ kind: "turn", turn });
const input = (seq: number, ...payload: number[]): ClientMessage => {
  return { kind: "input", seq, payload: Uint8Array.from(payload) };
};

test("a new edge is asked for the next turn, and gets what was not saved, in order", (t) => {
  const { client, log, newest, play, wait } = scripted(t);
  const first = newest().open().welcome({ firstSeq: 5 });
  play();
  assert.deepEqual(first.heard(), framed(hello(NEWEST), { kind: "ready" }));
  const buffer = new Uint8Array(1);
  for (const byte of [10, 11, 12]) client.send(buffer.fill(byte));
  first.turns(log.add(items.input(0, 5, [10])));
  assert.deepEqual(play("input_saved"), [{ kind: "input_saved", seq: 5 }]);

  first.reset();
  wait(20);
  const second = newest().open().welcome({ head: 1, firstSeq: 900 });
  const report = { kind: "report", turn: 0, hash: 1n } as const;
  assert.equal(second.url, "b");
  assert.deepEqual(
    second.heard(),
    framed(from(1), report, input(6, 11), input(7, 12), {
      kind: "ready",
    }),
  );
  second.turns(log.turns[0]!, log.add(items.input(0, 7, [12])), log.add(items.ended));
  assert.deepEqual(play("input_saved", "input_lost", "ended"), [
    { kind: "input_lost", seq: 6 },
    { kind: "input_saved", seq: 7 },
    { kind: "ended" },
  ]);
  assert.equal(client.playedTurns, 3);
});

test("a report or outcome that may have died with its connection is sent on every new one", (t) => {
  const { client, log, newest, play, wait } = scripted(t);
  let edge = newest().open().welcome().turns(log.add());
  play();
  const outcome = Uint8Array.of(7);
  client.finishWith(outcome);
  const owed = framed({ kind: "report", turn: 0, hash: 1n }, { kind: "outcome", outcome });
  for (let failovers = 0; failovers < 3; failovers++) {
    for (let beats = 0; beats < 8; beats++) {
      wait(100);
      edge.alive();
    }
    const heard = edge.heard();
    for (const frame of owed) assert.ok(heard.includes(frame), `after ${failovers} failovers`);
    edge.reset();
    wait(100);
    edge = newest().open().welcome({ head: 1 });
  }
});

test("every report of a long catch-up is sent again, until its receipt", (t) => {
  const { client, log, newest, play, wait } = scripted(t);
  const first = newest().open().welcome();
  for (let turns = 0; turns < 3000; turns++) first.turns(log.add());
  while (client.playedTurns < 3000) play();
  first.reset();
  wait(100);
  const oldest = framed({ kind: "report", turn: 0, hash: 1n })[0]!;
  const second = newest().open().welcome({ head: 3000 });
  assert.ok(second.heard().includes(oldest));

  second.say(new Writer().u32(11).u32(1)).reset();
  wait(100);
  const heard = newest().open().welcome({ head: 3000 }).heard();
  const next = framed({ kind: "report", turn: 10, hash: 11n })[0]!;
  assert.deepEqual([heard.includes(oldest), heard.includes(next)], [false, true]);
});

test("reports beyond the window wait for a receipt, and no input overtakes them", (t) => {
  const { client, newest, play } = scripted(t);
  const edge = newest().open().welcome();
  play();
  edge.heard();
  const turns = Array.from({ length: 9000 }, (_, turn) => turn);
  for (const turn of turns) client.report(turn, 7n);
  const seq = client.send(Uint8Array.of(1));
  client.finish();
  const reports = framed(...turns.map((turn) => ({ kind: "report", turn, hash: 7n }) as const));
  assert.deepEqual(edge.heard(), reports.slice(0, 8192));
  edge.say(new Writer().u32(11).u32(1000));
  const rest = [...reports.slice(8192), ...framed(input(seq, 1), { kind: "finish" })];
  assert.deepEqual(edge.heard(), rest);
});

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

for (const [roundTripMs, raceMs] of [
  [0, 1500],
  [200, 1000],
] as const) {
  test(`at a round trip of ${roundTripMs} ms, silent edges are raced at the last moment`, (t) => {
    const { dialed, log, newest, wait } = scripted(t);
    newest().open();
    wait(roundTripMs);
    newest().welcome().turns(log.add());
    const dialsAfter = (ms: number) => (wait(ms), dialed.map(({ url }) => url).join(""));
    assert.deepEqual([raceMs - 20, 20, 260].map(dialsAfter), ["ab", "abc", "abca"]);
  });
}

test("a pause that the client has not seen begin is not taken for an outage", (t) => {
  const { dialed, log, newest, wait } = scripted(t, null);
  newest().open().welcome({ seat: null }).turns(log.add());
  for (let alives = 0; alives < 50; alives++) (wait(200), newest().alive());
  const dialsAfter = (ms: number) => (wait(ms), dialed.length);
  assert.deepEqual([1380, 20, 260].map(dialsAfter), [2, 3, 4]);
});

test("an edge that answers is raced only once it falls silent, and later in an outage", (t) => {
  const { dialed, log, newest, wait } = scripted(t);
  newest().open().welcome().turns(log.add()).reset();
  wait(800);
  newest().open();
  const dialsAfter = (ms: number) => (wait(ms), dialed.length);
  assert.equal(dialsAfter(980), 2);
  newest().alive();
  assert.deepEqual([980, 20, 980].map(dialsAfter), [2, 3, 3]);
  newest().open();
  assert.deepEqual([1980, 20].map(dialsAfter), [3, 4]);
});

test("a turn off the chain never reaches the game, and fails the client in the end", (t) => {
  const { client, log, newest, play, wait } = scripted(t);
  const split = new Log();
  split.add(items.paused);
  split.add();
  log.add();
  for (let attempt = 0; attempt < 4; attempt++) {
    assert.equal(client.isOver, false);
    assert.ok(newest().open().welcome().turns(log.turns[0]!, split.turns[1]!).closed);
    wait(100);
  }
  assert.deepEqual(play("failed"), [{ kind: "failed", failure: new Failure("broken_chain") }]);
  assert.equal(client.playedTurns, 1);
});

test("a split is not blamed on a snapshot that later turns have followed", (t) => {
  const { log, newest, play, wait } = scripted(t, null);
  const links = Array.from({ length: 10 }, () => (log.add(), log.link));
  const [split, state] = [new Log(), counting.save({ turns: 5n })];
  for (let turn = 0; turn <= 10; turn++) split.add(...(turn === 8 ? [items.paused] : []));
  const edge = newest().open().welcome({ seat: null, head: 10 });
  edge.snapshot(claimOf(4, 5n, state), links[4]!, state).turns(...log.turns.slice(5));
  edge.reset();
  for (let attempt = 0; attempt < 4; attempt++) {
    wait(1500);
    newest().open().welcome({ seat: null, head: 11 }).turns(split.turns[10]!);
  }
  const told = play("failed", "snapshot_rejected");
  assert.deepEqual(told, [{ kind: "failed", failure: new Failure("broken_chain") }]);
});

test("a match that has ended short of the client's turn is a split", (t) => {
  const { log, newest, play } = scripted(t);
  newest().open().welcome().turns(log.add(), log.add()).bye(0);
  const told = play("failed", "ended");
  assert.deepEqual(told, [{ kind: "failed", failure: new Failure("broken_chain") }]);
});

test("a game plays the turns that were kept, and is then told of the cut-off", (t) => {
  const { client, log, newest, play } = scripted(t);
  newest()
    .open()
    .welcome({ head: 2 })
    .turns(log.add(), log.add())
    .bye(0, "cut off: 2 turns were kept");
  assert.equal(client.nextNotice()?.kind, "connected");
  assert.equal(client.nextNotice(), null);
  const told = play("failed", "ended");
  assert.deepEqual(told, [{ kind: "failed", failure: new Failure("cut_off", 2) }]);
  assert.ok(client.isOver);
});

test("a game is told of a cut-off that kept no turn, though it gets no welcome", (t) => {
  const { newest, play } = scripted(t);
  newest().open().bye(0, "cut off: 0 turns were kept");
  assert.deepEqual(play("failed"), [{ kind: "failed", failure: new Failure("cut_off", 0) }]);
});

test("a client stops when it is told that its next turn is lost", (t) => {
  const { newest, play } = scripted(t);
  newest().open().welcome().bye(1, "turns lost: turn 0");
  assert.deepEqual(play("failed"), [{ kind: "failed", failure: new Failure("turns_lost") }]);
});

test("an outcome is refused once it can no longer be sent", (t) => {
  const { client, log, newest } = scripted(t);
  newest().open().welcome().turns(log.add(items.ended));
  assert.throws(() => client.finishWith(Uint8Array.of(1)), new SendError("over"));
});

test("bad snapshots give way to older ones, and then to the seed", (t) => {
  const { log, newest, play, runner, wait } = scripted(t, null);
  const links = Array.from({ length: 40 }, () => (log.add(), log.link));
  const state = (turns: bigint) => counting.save({ turns });
  const serve = (asked: Start, turn: number, hash: bigint, claimed: bigint, served: bigint) => {
    const edge = newest().open();
    assert.deepEqual(edge.heard(), framed(hello(asked)));
    edge.welcome({ seat: null, head: 40 });
    return edge.snapshot(claimOf(turn, hash, state(claimed)), links[turn]!, state(served));
  };
  const rejected = (turn: number) => {
    assert.deepEqual(play("snapshot_rejected"), [{ kind: "snapshot_rejected", turn }]);
    wait(20);
  };
  serve(NEWEST, 30, 31n, 31n, 99n); // Not the bytes that were vouched for.
  rejected(30);
  serve({ kind: "snapshot", before: 30 }, 20, 21n, 99n, 99n); // They load to another hash.
  rejected(20);
  // Colluders: it is whole, but the players' later hashes say otherwise.
  log.add(items.diverged(30, [31n, 31n, 119n]));
  serve({ kind: "snapshot", before: 20 }, 10, 99n, 99n, 99n).turns(...log.turns.slice(11));
  rejected(10);
  const last = newest().open();
  assert.deepEqual(last.heard(), framed(from(0)));
  last.welcome({ seat: null, head: 41 }).turns(...log.turns);
  assert.deepEqual(play("caught_up", "out_of_sync"), [{ kind: "caught_up" }]);
  assert.deepEqual(runner.world, { turns: 41n });
});

test("a block that unpacks to more than was claimed is refused", (t) => {
  const { newest, play } = scripted(t, null);
  const edge = newest().open().welcome({ seat: null, head: 40 });
  edge.snapshot(claimOf(10, 11n, new Uint8Array(10_000)), 0n, new Uint8Array(1 << 20));
  assert.deepEqual(play("snapshot_rejected"), [{ kind: "snapshot_rejected", turn: 10 }]);
});

test("a snapshot is given up if its own turn is disputed, even in a tie", (t) => {
  const { log, newest, play } = scripted(t, null);
  const links = Array.from({ length: 40 }, () => (log.add(), log.link));
  log.add(items.diverged(10, [99n, 99n, 11n, 11n]));
  const forged = counting.save({ turns: 99n });
  const edge = newest().open().welcome({ seat: null, head: 40 });
  edge.snapshot(claimOf(10, 99n, forged), links[10]!, forged).turns(...log.turns.slice(11));
  assert.deepEqual(play("snapshot_rejected"), [{ kind: "snapshot_rejected", turn: 10 }]);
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

test("a download outlasts a short stall, and each that is begun again a longer one", (t) => {
  const { dialed, log, newest, wait } = scripted(t, null);
  const { turn, hash, digest, len } = claimOf(10, 11n, new Uint8Array(1000));
  for (const [before, stallMs] of [1200, 2200, 4200].entries()) {
    const header = new Writer().u32(2).u32(turn).hash(hash).fixed(digest).u32(len).hash(0n);
    newest().open().welcome({ seat: null, head: 40 }).say(header.u32(100));
    wait(stallMs);
    assert.equal(dialed.length, before + 1, `it left after ${stallMs} ms`);
    wait(350);
    assert.equal(dialed.length, before + 2, "it stayed at a dead edge");
  }
  newest().open().welcome({ seat: null, head: 40 }).turns(log.add());
  wait(600);
  assert.equal(dialed.length, 5, "once turns flow, it is as quick as ever");
});

test("a player vouches when it is due, and uploads only what it still has", (t) => {
  const { log, newest, play } = scripted(t);
  const edge = newest().open().welcome();
  play();
  edge.heard();
  edge.turns(log.add(items.snapshotDue));
  play();
  edge.say(new Writer().u32(5).u32(77)).say(new Writer().u32(5).u32(0));
  const state = counting.save({ turns: 1n });
  const bytes = pack(state);
  assert.deepEqual(
    edge.heard(),
    framed(
      { kind: "vouch", claim: claimOf(0, 1n, state) },
      { kind: "cannot_upload", turn: 77 },
      { kind: "upload", turn: 0, packedLen: bytes.length, offset: 0, bytes },
      { kind: "ping", token: 1 },
    ),
  );
});

test("inputs beyond the window wait their turn, and beyond the backlog are refused", (t) => {
  const { client, log, newest, play } = scripted(t);
  assert.throws(() => client.send(new Uint8Array()), new SendError("not_joined"));
  const edge = newest().open().welcome();
  play();
  edge.heard();
  assert.throws(() => client.send(new Uint8Array(1025)), new SendError("too_large"));
  for (let sent = 0; sent < 1024; sent++) client.send(new Uint8Array());
  assert.throws(() => client.send(new Uint8Array()), new SendError("backlog"));
  client.leave();
  assert.deepEqual(edge.heard().slice(255), framed(input(256)));
  edge.turns(log.add(items.input(0, 1, [])));
  assert.deepEqual(edge.heard(), framed(input(257)));
});

test("a pause that was granted is not asked for again after a failover", (t) => {
  const { client, log, newest, wait } = scripted(t);
  newest().open().welcome();
  client.wantPause(true);
  newest().reset();
  wait(20);
  const second = newest().open().welcome();
  assert.deepEqual(second.heard(), framed(from(0), { kind: "want_pause", pause: true }));
  second.turns(log.add(items.paused)).reset();
  wait(20);
  assert.deepEqual(newest().open().welcome().heard(), framed(from(1)));
});

test("a ticket fails only when every edge refuses it, and `renew` tries again", (t) => {
  const { client, dialed, newest, play, wait } = scripted(t);
  for (let refusals = 0; refusals < 3; refusals++) {
    assert.deepEqual(play("failed"), []);
    newest().open().bye(BAD_TICKET);
    wait(20);
  }
  assert.deepEqual(play("failed"), [{ kind: "failed", failure: new Failure("bad_ticket") }]);
  client.renew({ match_id: MATCH_ID, seat: 0, ticket: "T", edges: [] });
  assert.deepEqual([dialed.length, client.isOver], [4, false]);
});

test("two rivals for a seat do not displace each other for ever", (t) => {
  const { client, newest, play, wait } = scripted(t);
  newest().open().welcome().bye(DISPLACED);
  assert.equal(client.isOver, false, "the first may be a hello from before a reload");
  wait(20);
  newest().open().welcome().bye(DISPLACED);
  assert.deepEqual(play("failed"), [{ kind: "failed", failure: new Failure("displaced") }]);
});

test("a client that keeps displacing itself stops racing", (t) => {
  const { log, newest, wait } = scripted(t);
  newest().open().welcome().reset();
  for (let displacements = 0; displacements < 2; displacements++) {
    wait(20);
    newest().open();
    wait(1500);
    newest().open().welcome().turns(log.add());
    // The turn is late by now, which would otherwise let the next race begin soon.
    for (let alives = 0; alives < 5 * displacements; alives++) (wait(200), newest().alive());
    newest().bye(DISPLACED);
  }
  const displaced = newest();
  wait(20);
  const alone = newest();
  assert.deepEqual([alone.url, alone.closed], [displaced.url, false]);
  wait(1460);
  assert.equal(newest(), alone);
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

for (const seats of [2, 3]) {
  test(`every player of ${seats} outside a majority is told, even if there is none or the flag is late`, (t) => {
    const [{ newest, play }, log] = [scripted(t), new Log(seats)];
    const edge = newest().open().welcome({ seats }).turns(log.add());
    const told = (...hashes: bigint[]) => {
      edge.turns(log.add(items.diverged(0, hashes)));
      return play("out_of_sync").length === 1;
    };
    for (const wait of [0, 300]) {
      for (let turn = 0; turn < wait; turn++) edge.turns(log.add());
      if (seats === 2) {
        assert.ok(told(1n, 2n));
      } else {
        assert.ok(told(1n, 2n, 3n) && told(1n, 1n, 2n, 2n) && told(1n, 2n, 2n));
        assert.ok(!told(1n, 1n, 2n));
      }
    }
  });

  test(`a seat of ${seats} that gave two hashes counts once, and backs neither`, (t) => {
    const [{ newest, play }, log] = [scripted(t), new Log(seats)];
    const edge = newest().open().welcome({ seats }).turns(log.add());
    const told = (hashes: bigint[], voters: number[]) => {
      edge.turns(log.add(items.diverged(0, hashes, voters)));
      return play("out_of_sync").length === 1;
    };
    if (seats === 2) assert.ok(told([1n, 1n, 2n], [0, 1, 1]), "a duel has none");
    else assert.ok(!told([1n, 1n, 2n, 3n], [0, 1, 2, 2]), "two seats of three are a majority");
  });
}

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

test("a seat that has left before watches, and then leaves at once", (t) => {
  const { client, log, newest, play } = scripted(t);
  newest()
    .open()
    .welcome({ head: 2 })
    .turns(log.add(items.left(0)), log.add())
    .say(new Writer().u32(12).u32(1));
  assert.deepEqual([play("ended"), client.playedTurns], [[], 2]);
  assert.throws(() => client.send(Uint8Array.of(1)), new SendError("over"));
  assert.throws(() => client.finishWith(Uint8Array.of(1)), new SendError("over"));
  client.leave();
  assert.deepEqual(play("ended"), [{ kind: "ended" }]);
});

test("leaving ends with no `left`, once the turns before its departure have come", (t) => {
  const { client, log, newest, play } = scripted(t);
  const edge = newest().open().welcome();
  const seq = client.send(Uint8Array.of(1));
  client.leave();
  assert.deepEqual(edge.heard().slice(-1), framed({ kind: "leave" }));
  edge.say(new Writer().u32(12).u32(1)).turns(log.add(items.paused, items.input(0, seq, [1])));
  assert.deepEqual(play("input_saved", "ended"), [{ kind: "input_saved", seq }, { kind: "ended" }]);
});

for (const hasOne of [false, true]) {
  test(`after \`leave\`, an outcome ${hasOne ? "may be repeated" : "is refused"}`, (t) => {
    const { client, newest } = scripted(t);
    newest().open().welcome();
    const finish = () => client.finishWith(Uint8Array.of(1));
    if (hasOne) finish();
    client.leave();
    if (hasOne) finish();
    else assert.throws(finish, new SendError("over"));
  });
}

test("a joiner's hello is followed by a request for withdrawals", (t) => {
  assert.deepEqual(scripted(t).newest().open().heardAll().slice(1), WITH_JOIN);
});

test("an edge that advises that it is congested is given longer, until it takes that back", (t) => {
  const { dialed, log, wait } = scripted(t, null);
  const first = dialed[0]!.open().welcome({ seat: null }).turns(log.add()).advice(true);
  wait(1000);
  assert.equal(dialed.length, 1);
  first.turns(log.add()).advice(false);
  wait(800);
  assert.equal(dialed.length, 2);
});

test("only the first attempt goes to an edge that is said to be down, if another is free", (t) => {
  const { client, dialed, log, wait } = scripted(t);
  const edges = [..."abcdef"].map((websocket, at) => ({ node: at + 1, websocket }));
  client.renew({ match_id: MATCH_ID, seat: 0, ticket: "T", edges });
  dialed[0]!.open().welcome().turns(log.add()).advice(false, 2, 3, 4, 5);
  wait(1600);
  assert.deepEqual(
    dialed.map(({ url }) => url),
    ["a", "b", "f"],
  );
});

test("edges that are said to be down have their turn in an outage", (t) => {
  const { client, dialed, log, newest, wait } = scripted(t);
  const edges = [..."abcdef"].map((websocket, at) => ({ node: at + 1, websocket }));
  client.renew({ match_id: MATCH_ID, seat: 0, ticket: "T", edges });
  dialed[0]!.open().welcome().turns(log.add()).advice(false, 3).reset();
  for (let count = 0; count < 10; count++) {
    wait(800);
    newest().reset();
  }
  assert.ok(
    dialed.some(({ url }) => url === "c"),
    "it was never tried",
  );
});

test("a move that no edge accepts is given up while the old one serves", (t) => {
  const { dialed, log, wait } = scripted(t);
  const old = dialed[0]!.open().welcome();
  // It lists edge b, with only a WebSocket address.
  old.say(new Writer().u32(8).u32(1).u32(2).u8(0).u8(0).u8(1).string("b").u8(0));
  for (let count = 0; count < 600; count++) {
    wait(100);
    old.turns(log.add());
    for (const edge of dialed.slice(1)) if (!edge.closed) edge.reset();
  }
  assert.ok(!old.closed && dialed.length > 1 && dialed.length < 50, `${dialed.length} dials`);
});

test("a client with no standby is no later because its edge has just been slow", (t) => {
  const { dialed, log, wait } = scripted(t);
  const edge = dialed[0]!.open().welcome().turns(log.add());
  wait(360);
  edge.turns(log.add());
  wait(800);
  assert.equal(dialed.length, 2);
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

test("a player whose snapshot has skipped its `left` is told", (t) => {
  const { client, log, newest, play } = scripted(t);
  const links = Array.from({ length: 40 }, () => (log.add(), log.link));
  const state = counting.save({ turns: 11n });
  const edge = newest().open().welcome({ head: 40 });
  edge.snapshot(claimOf(10, 11n, state), links[10]!, state).turns(...log.turns.slice(11));
  edge.say(new Writer().u32(12).u32(40));
  assert.throws(() => client.send(Uint8Array.of(1)), new SendError("over"));
  client.leave();
  assert.deepEqual(play("ended"), [{ kind: "ended" }]);
});

for (const isResumed of [false, true]) {
  test(`an old flag is ${isResumed ? "dropped if" : "told unless"} the match starts again`, (t) => {
    const [{ newest, play }, log] = [scripted(t), new Log(2)];
    const edge = newest().open().welcome({ head: 2, seats: 2 });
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

test("an outcome is early until the inputs before it have been sent", (t) => {
  const { client, log, newest } = scripted(t);
  const edge = newest().open().welcome();
  const [payload, outcome] = [Uint8Array.of(7), Uint8Array.of(1)];
  for (let count = 0; count <= WINDOW_INPUTS; count++) client.send(payload);
  edge.heard();
  client.finishWith(outcome);
  client.send(payload);
  assert.deepEqual(edge.heard(), framed({ kind: "early_outcome", outcome }));
  edge.turns(log.add(items.input(0, 1, [7])));
  const last = { kind: "input", seq: WINDOW_INPUTS + 1, payload } as const;
  assert.deepEqual(edge.heard(), framed(last, { kind: "outcome", outcome }));
});

for (const isGranted of [false, true]) {
  test(`a pause vote is ${isGranted ? "dropped if" : "sent again unless"} a missed turn granted it`, (t) => {
    const { client, log, newest, wait } = scripted(t);
    const first = newest().open().welcome().turns(log.add());
    client.wantPause(true);
    first.reset();
    wait(20);
    const second = newest().open().welcome({ head: 2 });
    second.turns(isGranted ? log.add(items.paused) : log.add());
    const [vote] = framed({ kind: "want_pause", pause: true });
    assert.equal(second.heard().includes(vote!), !isGranted);
  });
}

test("a vote to pause that was made in a pause is not sent again after it", (t) => {
  const { client, log, newest, wait } = scripted(t);
  const first = newest().open().welcome().turns(log.add(items.paused));
  client.wantPause(true);
  first.turns(log.add(items.resumed)).reset();
  wait(20);
  const [vote] = framed({ kind: "want_pause", pause: true });
  assert.equal(newest().open().welcome({ head: 2 }).heard().includes(vote!), false);
});
