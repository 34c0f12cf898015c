// Which ticks a page keeps for the time when it is hidden, with stand-ins for the page and its worker.

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { items, scripted } from "./support/script.js";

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
  client.renew({ match_id: "", seat: 0, ticket: "T", edges: [] });
  newest().open().welcome().turns(log.add(), log.add(items.ended));
  await hide()!();
  assert.deepEqual([client.playedTurns, client.isOver, hide()], [2, true, null]);
});
