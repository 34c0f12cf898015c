// The loop of the SDK's README, in Chromium, in a page that is treated as a hidden one.
//
// A browser under automation never hides a tab, and a real one takes five minutes to slow its timers
// fully. So this page is told that it is hidden, and its timers and frames stop altogether.
// `journal/hidden-tabs.md` has the run in a tab that really was hidden.

import assert from "node:assert/strict";
import { test } from "node:test";
import type { Pass } from "../sdk/src/index.js";
import { openPage } from "./support/browser.js";
import { join } from "./support/player.js";
import { readmePage } from "./support/readme.js";
import { startHosts, until } from "./support/server.js";

const HIDE = `{
  const noop = () => 0;
  for (let timer = setTimeout(noop); timer > 0; timer--) clearInterval(timer);
  window.setTimeout = window.setInterval = window.requestAnimationFrame = noop;
  Object.defineProperty(document, "hidden", { value: true });
  document.dispatchEvent(new Event("visibilitychange"));
}`;

test("a hidden page plays on, and fails over when its edge falls silent", async (t) => {
  const hosts = await startHosts(t);
  const { api } = hosts[0]!;
  const { passes } = await api.json<{ passes: Pass[] }>("/v1/matches", { spec: { seats: 2 } });
  const opponent = join(t, api, passes[1]!).client;
  const page = await openPage(t, `${api.url}/healthz`);
  const read = (name: string) => page.evaluate<number>(`client.${name}`);
  const playOn = async () => {
    const goal = opponent.head + 20;
    await until(`the page is at turn ${goal}`, async () => (await read("playedTurns")) >= goal);
  };
  await page.evaluate(await readmePage(passes[0]!));
  await playOn();

  await page.evaluate(HIDE);
  await playOn();
  const edge = await read("edge");
  hosts.find(({ id }) => id === edge)!.process.kill("SIGSTOP");
  await playOn();
  assert.notEqual(await read("edge"), edge);
});
