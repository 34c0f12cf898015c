// The TypeScript half of docs/games/guide.md, followed as a reader would follow it.

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { promisify } from "node:util";
import type { Pass } from "../sdk/src/index.js";
import { TIMEOUT_MS, program, startDev } from "./support/server.js";

const read = (path: string) => readFileSync(new URL(path, import.meta.url), "utf8");

test("the guide's code is the example", () => {
  const blocks = [...read("../../docs/games/guide.md").matchAll(/^```ts\n(.*?)^```/gms)];
  assert.equal(blocks.map(([, code]) => code).join("\n"), read("../examples/first-match.ts"));
});

test("the example plays a match against the Rust one, and both end on one hash", async (t) => {
  const { api } = await startDev(t);
  const spec = { seats: 2, turn_hz: 30 };
  const { passes } = await api.json<{ passes: Pass[] }>("/v1/matches", { spec });
  const run = async (seat: number, command: string, ...args: string[]) => {
    const options = { cwd: new URL("..", import.meta.url), timeout: TIMEOUT_MS };
    const { stdout } = await promisify(execFile)(
      command,
      [...args, JSON.stringify(passes[seat])],
      options,
    );
    assert.match(stdout, /the rope is at/);
    return [seat, /the final hash is (\w+)/.exec(stdout)?.[1]];
  };
  const printed = await Promise.all([
    run(0, program("first_match")),
    run(1, "npx", "tsx", "examples/first-match.ts"),
  ]);
  const { room } = await api.match(passes[0]!.match_id);
  assert.deepEqual([room.final_hashes, room.divergences], [printed, []]);
});
