// The standby connection against scripted edges.

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import type { Options } from "../sdk/src/index.js";
import { framed, scripted, type Edge } from "./support/script.js";

const PERIOD_MS = 100;
const OVERLOADED = 2;

/** The frames that have this tag, which follows a length of one byte. */
const tagged = (frames: string[], tag: string) => frames.filter((hex) => hex.startsWith(tag, 2));
const HELLO = "00";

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
    framed({ kind: "standby", version: 1, ticket: "T" }, { kind: "watch", primary: 1 }),
  );
  script.turn(primary);
  standby.alive();
  assert.ok(script.client.stats().hasStandby);
  script.play();
  return { ...script, primary, standby };
}

test("a standby that is crowded out is not replaced for four times the usual wait", (t) => {
  const { dialed, live, primary, standby } = withStandby(t);
  t.mock.method(Math, "random", () => 0);
  standby.bye(OVERLOADED);
  live(primary, 38);
  assert.equal(dialed.length, 2);
  live(primary, 4);
  assert.equal(dialed.length, 3);
});

test("closing the client closes its standby", (t) => {
  const { client, standby } = withStandby(t);
  client.close();
  assert.ok(standby.closed);
});

test("a page's own stall does not make it take its edge for slow", (t) => {
  const { live, primary, standby, stallPage, wait } = withStandby(t);
  stallPage(1000);
  primary.alive();
  live(primary, 10);
  wait(800);
  assert.equal(tagged(standby.heard(), HELLO).length, 1);
});
