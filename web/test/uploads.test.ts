// The pace of an upload, in simulated time.

import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { test } from "node:test";
import type { MatchSpec } from "../sdk/src/spec.js";
import { Uploads } from "../sdk/src/uploads.js";

const ROUND_TRIP_MS = 250;

/** The chunks in flight after `count` pongs, each of which is `waitMs` later than a round trip. */
function windowReached(waitMs: (window: number) => number, count: number): number {
  const uploads = new Uploads();
  const spec = { spectatorDelayTurns: 0, snapshotEveryTurns: 300 } as MatchSpec;
  uploads.keep(300, randomBytes(8 << 20), spec);
  uploads.wanted(300);
  let window = 0;
  for (let pongs = 0; pongs < count; pongs++) {
    uploads.flush(0, (message) => (window += Number(message.kind === "upload")));
    uploads.answered(ROUND_TRIP_MS + waitMs(window--), ROUND_TRIP_MS, 0);
  }
  return window + 1;
}

test("an upload's window grows behind a sender that paces, and not behind a queue", () => {
  const paced = (window: number): number => ROUND_TRIP_MS / window;
  assert.ok(windowReached(paced, 100) > 12);
  assert.equal(windowReached(paced, 600), 32);
  for (const count of [100, 600]) {
    // An uplink of 2 Mbit/s is full with eight chunks.
    const queued = windowReached((window) => Math.max(33 * window - ROUND_TRIP_MS, 0), count);
    assert.ok(queued >= 8 && queued <= 11, `${queued}`);
  }
});
