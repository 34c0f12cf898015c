// The loop of the SDK's README, in Chromium, watching a broadcast from another origin than its page's.

import assert from "node:assert/strict";
import { test } from "node:test";
import type { Pass } from "../sdk/src/index.js";
import { openPage } from "./support/browser.js";
import { join } from "./support/player.js";
import { readmePage } from "./support/readme.js";
import { startHosts, until } from "./support/server.js";

test("a page watches a broadcast from a snapshot, and through its origin's death", async (t) => {
  const hosts = await startHosts(t);
  const { api } = hosts[0]!;
  const spec = { seats: 2, turn_hz: 30, snapshot_every_turns: 30 };
  const { passes } = await api.json<{ passes: Pass[] }>("/v1/matches", { spec });
  const player = passes.map((pass) => join(t, api, pass))[0]!.client;
  const match = `/v1/matches/${passes[0]!.match_id}`;
  await until("a snapshot has won", () => player.playedTurns > 45);
  const caches = hosts.slice(1).map((host) => host.api.url);
  const pass = await api.json<Pass>(`${match}/broadcast`, { caches });

  const page = await openPage(t, `${api.url}/healthz`);
  const urls: string[] = [];
  page.on("response", (response) => urls.push(response.url()));
  await page.evaluate(await readmePage(pass));
  await until("the page plays", () => page.evaluate("client.playedTurns > 0"));
  assert.ok(urls.some((url) => url.includes("/snapshot-")));
  hosts[1]!.process.kill("SIGKILL");
  player.send(Uint8Array.of(1, 2, 3));
  const goal = player.head + 30;
  await until("the page gets more", () => page.evaluate(`client.head > ${goal}`));

  await api.json(`${match}/end`, {});
  await until("both have ended", () => player.isOver && page.evaluate("client.isOver"));
  assert.notEqual(player.finalHash, null);
  assert.equal(await page.evaluate("client.finalHash"), player.finalHash);
});
