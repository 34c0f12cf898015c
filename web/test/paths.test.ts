// Paths that are long, or that lead to every edge through one proxy.

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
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

test("a path that is too long for the first attempts is waited for longer", (t) => {
  const { hasJoined, run } = behind(t, 4000);
  run(40_000);
  assert.ok(hasJoined());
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
