// Finding a replay in the console.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { follow, openPage, press } from "./support/browser.js";
import { startHosts, until } from "./support/server.js";

test("the newest replays come first, and a search by player, label or date is kept", async (t) => {
  const { api } = (await startHosts(t))[0]!;
  const create = async (label: string, players = ["ann", "bob"]) => {
    const body = { label, players, spec: { start_timeout_s: 600 } };
    return (await api.json<{ status: { id: string } }>("/v1/matches", body)).status.id;
  };
  const end = (id: string) => api.json(`/v1/matches/${id}/end`, {});
  const siege = await create("<b>siege</b>", ["Ёжик", "bob"]);
  await Promise.all(Array.from({ length: 74 }, (_, n) => create(`ladder ${n}`).then(end)));
  // Dates are whole seconds.
  await sleep(2000);
  await end(siege);

  const page = await openPage(t, `${api.url}/console/#key=${api.key}`);
  await follow(page, "Replays");
  const shown = () => page.locator("tbody td:first-child a").allTextContents();
  const rows = (count: number) =>
    until(`${count} rows`, async () => (await shown()).length === count);
  await rows(25);
  assert.equal((await shown())[0], "<b>siege</b>");
  assert.match(await page.locator("tbody tr").first().innerText(), /Ёжик, bob.*\d+:\d\d:\d\d/s);
  const names = new Set(await shown());
  for (const count of [50, 75]) {
    await press(page, "Next");
    await until(`${count} names`, async () => {
      for (const name of await shown()) names.add(name);
      return names.size === count;
    });
  }
  await page.reload();
  await page.getByText("Page 3").waitFor();
  assert.ok(await page.getByRole("button", { name: "Next" }).isDisabled());

  const search = page.getByLabel("Search");
  for (const typed of ["SIEGE", "ёЖИК", ` "${siege.toUpperCase()}" `]) {
    await search.fill(typed);
    await rows(1);
    await follow(page, "<b>siege</b>");
    await page.getByText("Setup").waitFor();
    await page.goBack();
    await page.getByRole("link", { name: "Replay", exact: true }).waitFor();
    assert.equal(await search.inputValue(), typed);
    await search.fill("");
    await rows(25);
  }
  await page.getByLabel("To", { exact: true }).fill("2020-01-01");
  await page.getByText("No replay fits").waitFor();
  await page.getByLabel("To", { exact: true }).fill(new Date().toLocaleDateString("sv"));
  await rows(25);
});
