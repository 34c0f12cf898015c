// Which ticks a page keeps for the time when it is hidden, with stand-ins for the page and its worker.

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { setImmediate } from "node:timers/promises";
import { setFlagsFromString } from "node:v8";
import { runInNewContext } from "node:vm";
import { Client, Runner } from "../sdk/src/index.js";
import { MATCH_ID, counting, Edge, items, scripted } from "./support/script.js";

const BAD_TICKET = 7;

/** A visible page. `hide` returns a function that ticks once, or `null` if nothing wants ticks. */
function page(t: TestContext) {
  const document = Object.assign(new EventTarget(), { hidden: false });
  let running: Worker | null = null;
  class Worker {
    onmessage = () => {};
    constructor() {
      running = this;
    }
    postMessage() {}
    terminate() {
      running = null;
    }
  }
  Object.assign(globalThis, { document, Worker });
  const show = (hidden: boolean) => {
    document.hidden = hidden;
    document.dispatchEvent(new Event("visibilitychange"));
  };
  t.after(() => show(false));
  return {
    hide: () => (show(true), running && (async () => running?.onmessage())),
  };
}

test("a visible page keeps nothing of a match that it has closed", (t) => {
  const { hide } = page(t);
  const { client, play } = scripted(t);
  play();
  client.close();
  assert.equal(hide(), null);
});

test("a visible page keeps nothing of a match that it has played to the end", (t) => {
  const { hide } = page(t);
  const { log, newest, play } = scripted(t);
  newest().open().welcome().turns(log.add(items.ended));
  assert.equal(play("ended").length, 1);
  assert.equal(hide(), null);
});

test("a hidden page plays to the end, though its client has failed and been renewed", async (t) => {
  const { hide } = page(t);
  const { client, log, newest, wait } = scripted(t);
  for (let edges = 0; edges < 3; edges++) (newest().open().bye(BAD_TICKET), wait(20));
  assert.deepEqual([client.isOver, hide()], [true, null]);
  client.renew({ match_id: MATCH_ID, seat: 0, ticket: "T", edges: [] });
  newest().open().welcome().turns(log.add(), log.add(items.ended));
  await hide()!();
  assert.deepEqual([client.playedTurns, client.isOver, hide()], [2, true, null]);
});

test("a page frees a match that it has left, though it never plays the last turns", async (t) => {
  const { hide } = page(t);
  const watch = <Kept extends object>(keep: (client: Client) => Kept) => {
    const pass = {
      match_id: MATCH_ID,
      seat: null,
      ticket: "T",
      edges: [{ node: 1, websocket: "a" }],
    };
    const client = new Client(pass, { dial: (url) => new Edge(url) as never });
    const kept = keep(client);
    client.leave();
    return new WeakRef(kept);
  };
  watch((client) => client);
  assert.equal(hide(), null, "a client with no runner has nothing to play");
  const runner = watch((client) => new Runner(client, counting));
  setFlagsFromString("--expose-gc");
  await setImmediate();
  runInNewContext("gc")();
  assert.equal(runner.deref(), undefined);
  await hide()!();
  assert.equal(hide(), null);
});
