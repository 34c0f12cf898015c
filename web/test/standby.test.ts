// The standby connection against scripted edges.

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import type { Options } from "../sdk/src/index.js";
import { WINDOW_INPUTS } from "./support/messages.js";
import type { ClientMessage } from "./support/messages.js";
import { framed, items, scripted, type Edge } from "./support/script.js";

const PERIOD_MS = 100;
const [OVERLOADED, DISPLACED, MALFORMED] = [2, 4, 5];
const CONNECTION_NOTICES = ["connected", "interrupted", "failed"] as const;

const input = (seq: number): ClientMessage => ({ kind: "input", seq, payload: Uint8Array.of(7) });
const hello = (turn: number): ClientMessage => {
  return { kind: "hello", version: 3, ticket: "T", start: { kind: "turn", turn } };
};

/** `Fetch` frames for these ranges of turns, counted from `first`. */
function fetches(first: number, ...ranges: [number, number][]): string[] {
  const fetch = ([from, until]: [number, number]): ClientMessage => {
    return { kind: "fetch", from: first + from, until: first + until };
  };
  return framed(...ranges.map(fetch));
}

/** The frames that have this tag, which follows a length of one byte. */
const tagged = (frames: string[], tag: string) => frames.filter((hex) => hex.startsWith(tag, 2));
const [HELLO, ACTION, INPUT, FETCH] = ["00", "01", "0100", "04"];

/** A scripted client. It has the SDK's own default for `standby`, unless `options` gives one. */
function rig(t: TestContext, seat: number | null = 0, options: Options = {}) {
  const script = scripted(t, seat, { standby: undefined, ...options });
  const { dialed, log, wait } = script;
  /** Lets a period pass, and then `edge` sends a turn. */
  const turn = (edge: Edge, ...parts: Uint8Array[]) => {
    wait(PERIOD_MS);
    edge.turns(log.add(...parts));
  };
  const live = (edge: Edge, turns: number) => {
    for (let count = 0; count < turns; count++) turn(edge);
  };
  /** Plays on `primary` for up to a minute, until another connection is dialled. */
  const nextDial = (primary: Edge): Edge | undefined => {
    const before = dialed.length;
    for (let count = 0; count < 600 && !dialed[before]; count++) turn(primary);
    return dialed[before]?.open();
  };
  return { ...script, turn, live, nextDial };
}

/** A player at edge a whose standby at edge b has been accepted. */
function withStandby(t: TestContext) {
  const script = rig(t);
  const primary = script.newest().open().welcome();
  const standby = script.nextDial(primary)!;
  assert.equal(standby.url, "b");
  assert.deepEqual(
    standby.heard(),
    framed({ kind: "standby", version: 3, ticket: "T" }, { kind: "watch", primary: 1 }),
  );
  script.turn(primary);
  standby.alive();
  assert.ok(script.client.stats().hasStandby);
  script.play();
  /** Holds a turn up on the first connection until the next has closed, then plays `calm` more. */
  const stall = (calm: number) => {
    script.wait(220);
    primary.turns(script.log.add(), script.log.add());
    for (let count = 0; count < calm; count++) {
      script.turn(primary);
      standby.alive();
    }
  };
  return { ...script, stall, primary, standby, first: script.log.turns.length };
}

test("a false alarm costs one message and keeps the seat", (t) => {
  const { client, live, log, play, primary, standby, wait } = withStandby(t);
  live(primary, 10);
  const [late, turn] = [log.turns.length, log.add()];
  wait(260);
  for (const edge of [primary, standby]) edge.turns(turn);
  live(primary, 10);
  assert.deepEqual(standby.heard(), fetches(late, [0, 3]));
  assert.deepEqual(play(...CONNECTION_NOTICES), []);
  assert.deepEqual([client.playedTurns, client.edge], [log.turns.length, 1]);
});

test("the standby carries turns and inputs, and then takes the seat with no interruption", (t) => {
  const { client, dialed, first, live, log, play, primary, standby, turn, wait } = withStandby(t);
  const seq = client.send(Uint8Array.of(7));
  wait(160);
  live(standby, 2);
  wait(20);
  const heard = standby.heard();
  assert.deepEqual(tagged(heard, FETCH), fetches(first, [0, 3], [1, 11]));
  assert.deepEqual(tagged(heard, INPUT), framed(input(seq)));

  turn(standby, items.input(0, seq, [7]));
  let waited = 0;
  for (; tagged(standby.heard(), HELLO).length === 0; waited++) {
    assert.ok(waited < 14);
    live(standby, 1);
  }
  standby.welcome({ head: log.turns.length });
  assert.deepEqual(play("input_saved", ...CONNECTION_NOTICES), [
    { kind: "input_saved", seq },
    { kind: "connected", node: 2, again: true },
  ]);
  assert.equal(client.playedTurns, first + 3 + waited);
  assert.deepEqual([dialed.length, primary.closed], [2, true]);
});

test("an edge that has just been slow is given longer before the standby takes the seat", (t) => {
  const { live, primary, standby, wait } = withStandby(t);
  wait(260);
  live(primary, 10);
  wait(950);
  assert.equal(tagged(standby.heard(), HELLO).length, 0);
  wait(400);
  assert.equal(tagged(standby.heard(), HELLO).length, 1);
});

test("a standby that is crowded out is not replaced for four times the usual wait", (t) => {
  // The usual wait is 1 to 10 s, so a third of these would be too soon with that.
  for (let seed = 0; seed < 30; seed++) {
    t.mock.method(Math, "random", () => seed / 30);
    const { client, dialed, live, primary, standby } = withStandby(t);
    standby.bye(OVERLOADED);
    live(primary, 38);
    assert.equal(dialed.length, 2);
    for (let turns = 38; dialed.length < 3; turns++) (assert.ok(turns < 402), live(primary, 1));
    client.close();
    t.mock.reset();
  }
});

test("a standby that is dead too is given up, and the game is told", (t) => {
  const { dialed, first, play, standby, wait } = withStandby(t);
  wait(800);
  assert.deepEqual(tagged(standby.heard(), HELLO), framed(hello(first)));
  assert.deepEqual([dialed.length, play("interrupted")], [2, []]);
  wait(720);
  assert.deepEqual([dialed[2]?.url, play("interrupted")], ["c", [{ kind: "interrupted" }]]);
  dialed[2]!.open().welcome({ head: first });
  assert.equal(standby.closed, true);
});

test("pushed turns need no fetch, and one that is too far ahead is ignored", (t) => {
  const { client, live, log, play, standby } = withStandby(t);
  const [seq, missing, ahead] = [client.send(Uint8Array.of(7)), log.add(), log.add()];
  standby.turns(ahead, missing, ahead);
  live(standby, 3);
  play();
  const heard = standby.heard();
  assert.deepEqual([tagged(heard, FETCH), tagged(heard, INPUT)], [[], framed(input(seq))]);
  assert.equal(client.playedTurns, log.turns.length);
});

test("the standby carries every turn of a lossy path, but not of an overloaded edge", (t) => {
  const { live, primary, stall, standby } = withStandby(t);
  const asked = () => tagged(standby.heard(), FETCH).length;
  stall(50);
  assert.ok(asked() >= 7);
  for (let count = 0; count < 4; count++) stall(1);
  asked();
  live(primary, 20);
  assert.equal(asked(), 0);
});

test("an edge that is overloaded is given longer before the standby is asked", (t) => {
  const { stall, standby, wait } = withStandby(t);
  for (let count = 0; count < 25; count++) {
    if (count >= 5) wait(150);
    stall(1);
  }
  assert.deepEqual(tagged(standby.heard(), FETCH), []);
  wait(900);
  assert.equal(tagged(standby.heard(), FETCH).length, 1);
});

test("an unanswered fetch is not repeated", (t) => {
  const { first, primary, standby, wait } = withStandby(t);
  for (let count = 0; count < 15; count++) {
    wait(PERIOD_MS);
    primary.alive();
  }
  assert.deepEqual(standby.heard(), fetches(first, [0, 3]));
});

test("an input that no turn brings goes to the standby too", (t) => {
  const { client, live, primary, standby, turn } = withStandby(t);
  turn(primary, items.input(0, client.send(Uint8Array.of(7)), [7]));
  const stuck = client.send(Uint8Array.of(7));
  live(primary, 5);
  assert.deepEqual(tagged(standby.heard(), INPUT), framed(input(stuck)));
});

test("no turn is late during a pause", (t) => {
  const { primary, standby, turn, wait } = withStandby(t);
  turn(primary, items.paused);
  for (let count = 0; count < 10; count++) {
    wait(200);
    primary.alive();
  }
  assert.deepEqual(standby.heard(), []);
});

test("a standby that is refused or stops answering is replaced", (t) => {
  const { nextDial, play, primary, standby } = withStandby(t);
  const second = nextDial(primary)!;
  assert.deepEqual([second.url, standby.closed], ["c", true]);
  // This is what a server that knows nothing of standbys says.
  second.bye(MALFORMED);
  assert.equal(nextDial(primary)?.url, "b");
  assert.deepEqual(play(...CONNECTION_NOTICES), []);
});

for (const seat of [0, null]) {
  test(`a ${seat === null ? "spectator" : "player"} returns to its first edge`, (t) => {
    const { log, newest, nextDial, play, turn, wait } = rig(t, seat);
    newest().reset();
    wait(20);
    const away = newest().open().welcome({ seat });
    const home = nextDial(away)!;
    assert.equal(home.url, "a");
    assert.equal(home.heard()[0], framed({ kind: "return", version: 3, ticket: "T" })[0]);
    for (let turns = 0; tagged(home.alive().heard(), HELLO).length === 0; turns++) {
      assert.ok(turns * PERIOD_MS < 21_000);
      turn(away);
    }
    play();
    away.bye(DISPLACED);
    home.welcome({ seat, head: log.turns.length });
    assert.deepEqual(play(...CONNECTION_NOTICES), [{ kind: "connected", node: 1, again: true }]);
  });
}

test("a client with `standby: false` keeps one connection", (t) => {
  const { newest, nextDial } = rig(t, 0, { standby: false });
  assert.equal(nextDial(newest().open().welcome()), undefined);
});

test("closing the client closes its standby", (t) => {
  const { client, standby } = withStandby(t);
  client.close();
  assert.ok(standby.closed);
});

test("a turn that only the standby has brought frees no room at the first edge", (t) => {
  const { client, log, primary, standby, turn } = withStandby(t);
  const seqs = Array.from({ length: WINDOW_INPUTS + 1 }, () => client.send(Uint8Array.of(7)));
  primary.heard();
  turn(standby, items.input(0, seqs[0]!, [7]));
  turn(standby);
  assert.deepEqual(primary.heard(), []);
  primary.turns(log.turns.at(-2)!);
  assert.deepEqual(primary.heard(), framed(input(seqs.at(-1)!)));
});

test("an input does not overtake a report by way of the standby", (t) => {
  const { client, live, log, play, primary, standby } = withStandby(t);
  live(primary, 10);
  play();
  const turn = Math.floor((log.turns.length - 1) / 10) * 10;
  const stuck = client.send(Uint8Array.of(7));
  live(primary, 5);
  const report: ClientMessage = { kind: "report", turn, hash: BigInt(turn + 1) };
  assert.deepEqual(tagged(standby.heard(), ACTION).slice(-2), framed(report, input(stuck)));
});

test("a player that has just fled to its standby waits for that edge if it is slow too", (t) => {
  const { live, log, play, standby, wait } = withStandby(t);
  wait(600);
  standby.welcome({ head: log.turns.length });
  live(standby, 1);
  wait(260);
  live(standby, 1);
  wait(950);
  assert.deepEqual(play("interrupted"), []);
});

test("a page's own stall does not make it take its edge for slow", (t) => {
  const { live, primary, standby, stallPage, wait } = withStandby(t);
  stallPage(1000);
  primary.alive();
  live(primary, 10);
  wait(800);
  assert.equal(tagged(standby.heard(), HELLO).length, 1);
});

test("a start ends the pause in which a recorded log stopped", (t) => {
  const { log, primary, standby, turn, wait } = withStandby(t);
  turn(primary, items.paused);
  turn(primary, items.started);
  wait(300);
  assert.deepEqual(standby.heard(), fetches(log.turns.length, [0, 3]));
});

test("a game whose standby brings another game's input sends nothing until it is welcomed again", (t) => {
  const { client, dialed, log, newest, standby, wait } = withStandby(t);
  const inputsHeard = () => dialed.flatMap((edge) => tagged(edge.heard(), INPUT));
  wait(250);
  standby.turns(log.add(items.input(0, 9000, [7])));
  const seq = client.send(Uint8Array.of(7));
  wait(20);
  assert.deepEqual(inputsHeard(), []);
  newest().open().welcome({ head: log.turns.length });
  assert.deepEqual(inputsHeard(), framed(input(seq)));
});
