// Node 20 aborts if it deoptimises a function during a call into WebAssembly that returns a reference.

import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import { test } from "node:test";

/** The core sets each field of its answer from within its call, so the setter runs in the middle of that. */
const PROGRAM = `
  import { Client } from ${JSON.stringify(new URL("../sdk/dist/index.js", import.meta.url))};
  const client = new Client({ match_id: "0".repeat(32), ticket: "T", edges: [] });
  const poll = () => client.seatStats(0);
  %PrepareFunctionForOptimization(Client.prototype.seatStats);
  %PrepareFunctionForOptimization(poll);
  let interrupt = () => {};
  const set = () => interrupt();
  Object.defineProperty(Object.prototype, Object.keys(poll())[0], { set });
  for (let count = 0; count < 100; count++) poll();
  %OptimizeFunctionOnNextCall(poll);
  poll();
  interrupt = () => (%DeoptimizeFunction(poll), console.log("deoptimised"));
  poll();
  console.log("alive");
`;

test("a game's loop may be deoptimised while it calls the client", () => {
  const flags = ["--allow-natives-syntax", "--input-type=module", "--eval", PROGRAM];
  const { stdout, stderr } = spawnSync(process.execPath, flags, { encoding: "utf8" });
  assert.equal(stdout, "deoptimised\nalive\n", stderr);
});
