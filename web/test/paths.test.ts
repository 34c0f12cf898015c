// Paths that are long, or that lead to every edge through one proxy.

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { Writer } from "./support/postcard.js";
import { scripted, type Edge } from "./support/script.js";

const ONE_PROXY = [1, 2, 3].map((node) => `wss://play.example.com/${node}`);

/** Edges that answer after `roundTripMs`, as far as `isUp` lets them. */
function behind(t: TestContext, roundTripMs: number, urls?: string[], standby = false) {
  const script = scripted(t, 0, { standby }, urls);
  const { client, dialed, log, wait } = script;
  const ages = new Map<Edge, number>();
  const isUp = new Map<string, boolean>();
  const up = (edge: Edge) => !edge.closed && isUp.get(edge.url) !== false;
  const welcomed: Edge[] = [];
  function run(ms: number): void {
    for (let passed = 0; passed < ms; passed += 50) {
      for (const edge of dialed.filter(up)) {
        const age = ages.get(edge) ?? 0;
        ages.set(edge, age + 50);
        if (age === 3 * roundTripMs) edge.open();
        if (age !== 4 * roundTripMs) continue;
        const isHello = edge.heardAll()[0]!.startsWith("00", 2);
        if (isHello) welcomed.push(edge.welcome({ head: log.turns.length }));
        else edge.alive();
      }
      if (passed % 100 === 0) welcomed.filter(up).forEach((edge) => edge.turns(log.add()));
      wait(50);
      const opening = dialed.filter(
        (edge) => !edge.closed && (ages.get(edge) ?? 0) <= 3 * roundTripMs,
      );
      if (urls) assert.ok(opening.length <= 1, "a browser would hold the later one back");
    }
  }
  return { ...script, run, isUp, welcomed, hasJoined: () => client.spec !== null };
}

for (const roundTripMs of [700, 1400, 2500]) {
  test(`at ${roundTripMs} ms a player joins, sits out a lost packet and fails over`, (t) => {
    const { client, dialed, play, run, wait, welcomed } = behind(t, roundTripMs);
    const hellos = () => dialed.filter(({ sends }) => sends > 0).length;
    run(4 * roundTripMs + 500);
    assert.deepEqual([client.edge, hellos()], [1, 1]);
    play();
    wait(roundTripMs + 200);
    run(500);
    assert.deepEqual(play("interrupted"), []);
    welcomed[0]!.reset();
    run(4 * roundTripMs + 500);
    assert.deepEqual([client.edge, hellos()], [2, 2]);
  });
}

test("a path that is too long for the first attempts is waited for longer", (t) => {
  const { hasJoined, run } = behind(t, 4000);
  run(40_000);
  assert.ok(hasJoined());
});

test("a far player gets a standby", (t) => {
  const { client, run } = behind(t, 1400, undefined, true);
  for (let s = 0; s < 25 && !client.stats().hasStandby; s++) run(1000);
  assert.ok(client.stats().hasStandby);
});

test("a slow handshake on a short path does not slow the next failover", (t) => {
  const { dialed, log, newest, wait } = scripted(t);
  const edge = newest().open();
  wait(800);
  edge.welcome();
  wait(20);
  edge.say(new Writer().u32(7).u32(2)).turns(log.add());
  wait(1560);
  assert.equal(dialed.length, 3);
});

test("behind one proxy, a silent edge makes way for the next within the 2 s of a failover", (t) => {
  const { client, isUp, run } = behind(t, 50, ONE_PROXY);
  run(1000);
  for (const url of ONE_PROXY.slice(0, 2)) isUp.set(url, false);
  run(2000);
  assert.equal(client.edge, 3);
});

test("behind one proxy, a standby that is opening makes way too", (t) => {
  const { client, dialed, isUp, run } = behind(t, 50, ONE_PROXY, true);
  isUp.set(ONE_PROXY[1]!, false);
  while (dialed.length < 2) run(100);
  isUp.set(ONE_PROXY[0]!, false);
  run(2000);
  assert.equal(client.edge, 3);
});

test("behind one proxy, a far player still joins", (t) => {
  const { hasJoined, run } = behind(t, 1400, ONE_PROXY);
  run(20_000);
  assert.ok(hasJoined());
});
