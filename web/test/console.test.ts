// What an operator sees in the console when something is wrong, or when they work by keyboard or phone.

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import type { Locator, Page } from "playwright-core";
import type { Pass } from "../sdk/src/index.js";
import { follow, openPage, press } from "./support/browser.js";
import { join } from "./support/player.js";
import { startDev, startHosts, until } from "./support/server.js";

const PHONE = { width: 390, height: 800 };

async function start(t: TestContext) {
  const hosts = await startHosts(t);
  const { api } = hosts[0]!;
  const page = await openPage(t, `${api.url}/console/#key=${api.key}`);
  const create = async (body: object = {}) => {
    const { passes } = await api.json<{ passes: Pass[] }>("/v1/matches", body);
    return { id: passes[0]!.match_id, play: () => passes.map((it) => join(t, api, it).client) };
  };
  const open = (fragment: string) => page.goto(`${api.url}/console/#${fragment}`);
  return { hosts, api, page, create, open };
}

const rows = (page: Page, count: number) =>
  until(`${count} rows`, async () => (await page.locator("tbody tr").count()) === count);
const title = (page: Page, state: string) => page.locator("h1").getByText(state).waitFor();

test("one dead host is amber, and two are red on the page of a match that stands still", async (t) => {
  const { hosts, page, create, open } = await start(t);
  const { id, play } = await create();
  play();
  await open(`/matches/${id}`);
  await title(page, "Playing");
  hosts[1]!.process.kill("SIGKILL");
  await page.locator("header.top .badge.warn").waitFor();
  await title(page, "Playing");
  hosts[2]!.process.kill("SIGKILL");
  await page.locator("header.top .badge.bad").getByText("Matches stand still").waitFor();
  await title(page, "Standing still");
  for (const name of ["Connected", "Leader"]) {
    const metric = page.locator(".metric", { hasText: name }).locator("strong");
    assert.equal(await metric.textContent(), "–");
  }
  await page.getByRole("alert").first().waitFor();
  assert.doesNotMatch(await page.locator("main").innerText(), /error sending|refused/i);
  if (process.env.SHOT) await page.screenshot({ path: process.env.SHOT });
});

test("a frozen host is named, also when it is the one that serves the console", async (t) => {
  const { hosts, page } = await start(t);
  // A cell on one machine always has a notice.
  await page.route("**/v1/cluster*", async (route) => {
    const response = await route.fetch();
    await route.fulfill({ response, json: { ...(await response.json()), notices: [] } });
  });
  await page.locator("header.top").getByText("Healthy").waitFor();
  await page.unrouteAll({ behavior: "ignoreErrors" });
  hosts[0]!.process.kill("SIGSTOP");
  await page.getByText("No contact with host 1").waitFor();
  assert.equal(await page.getByRole("alert").count(), 0, "no request has timed out yet");
  hosts[0]!.process.kill("SIGCONT");
  await page.getByText("No contact").waitFor({ state: "hidden" });
});

test("the console of a development cluster outlives a frozen host", async (t) => {
  const { link, signalHost } = await startDev(t);
  const page = await openPage(t, link);
  await page
    .locator("header.top")
    .getByText(/Healthy|notice/)
    .waitFor();
  signalHost(1, "SIGSTOP");
  await page.getByRole("row", { name: "Host 1 Unreachable" }).waitFor();
  await page.getByText("NodeDown Host 1 does not answer.").waitFor();
  if (process.env.SHOT) await page.screenshot({ path: process.env.SHOT });
  signalHost(1, "SIGCONT");
});

test("a match that is waiting or paused is not called live", async (t) => {
  const { api, page, create, open } = await start(t);
  const { id, play } = await create({ spec: { start_timeout_s: 600 } });
  await open(`/matches/${id}/watch`);
  await title(page, "Waiting");
  play();
  await title(page, "Live");
  await api.json(`/v1/matches/${id}/pause`, {});
  await title(page, "Paused");
});

test("unlabelled matches have names that differ, and the list keeps its place", async (t) => {
  const { page, create } = await start(t);
  for (let count = 0; count < 75; count++) await create({ spec: { start_timeout_s: 600 } });
  await follow(page, "Matches");
  const links = page.locator("tbody td:first-child a");
  const names = new Set<string>();
  for (const count of [25, 50, 75]) {
    if (count > 25) await press(page, "Next");
    await until(`${count} names`, async () => {
      for (const name of await links.allTextContents()) names.add(name);
      return names.size === count;
    });
  }
  assert.ok(await page.getByRole("button", { name: "Next" }).isDisabled());

  const last = [...names].at(-1)!;
  await follow(page, last);
  await page.getByText("Setup").waitFor();
  await page.goBack();
  await page.getByText("Page 3").waitFor();
  await page.getByLabel("Search").fill(last.toUpperCase());
  await rows(page, 1);
  await follow(page, last);
  await page.getByText("Setup").waitFor();
  await page.goBack();
  await rows(page, 1);
  assert.equal(await page.getByLabel("Search").inputValue(), last.toUpperCase());
  await follow(page, "Matches");
  await rows(page, 25);
});

test("a key or an id is taken as people paste it, or the error names the cause", async (t) => {
  const { api, page, create, open } = await start(t);
  const { id } = await create({ label: "siege" });
  await open("key=wrong");
  await page.getByText("That key was refused").waitFor();
  await page.getByLabel("API key").fill(`${api.key.slice(0, 9)}…`);
  await press(page, "Open the console");
  await page.getByText("A key cannot contain “…”").waitFor();
  await page.getByLabel("API key").fill(` “${api.key}”\u200b `);
  await press(page, "Open the console");
  await page.getByText("Sign out").waitFor();

  await open(`/matches/ ${id.toUpperCase()}`);
  await title(page, "siege");
  await open(`/matches/${id.slice(1)}`);
  await page.getByText("An id has 32 digits, and this has 31").waitFor();
  await open(`/replays/%${id.slice(1)}`);
  await page.getByText("An id has only the digits 0 to 9 and a to f").waitFor();
});

test("the focus stays on a button that was pressed by keyboard", async (t) => {
  const { page, create, open } = await start(t);
  const { id, play } = await create();
  play();
  await open(`/matches/${id}`);
  await page.getByRole("button", { name: "Pause match" }).focus();
  for (const next of ["Resume match", "Pause match"]) {
    await page.keyboard.press("Enter");
    await page.locator("button:focus:not([aria-disabled=true])", { hasText: next }).waitFor();
  }
});

test("a removed seat shows no pass or lag, and an ended match explains its result", async (t) => {
  const { api, page, create, open } = await start(t);
  const { id, play } = await create({ spec: { seats: 3 }, players: ["ann", "bob", "cat"] });
  play();
  await open(`/matches/${id}`);
  await title(page, "Playing");
  const cat = page.getByRole("row", { name: "cat" });
  await cat.getByRole("button", { name: "Reissue" }).click();
  await page.getByLabel("Give this pass").waitFor();
  await cat.getByRole("button", { name: "Remove" }).click();
  await page.getByText("Removed", { exact: true }).waitFor();
  assert.equal(await page.getByLabel("Give this pass").count(), 0);
  await until("two seats have a lag", async () => (await page.locator(".lag meter").count()) === 2);

  await api.json(`/v1/matches/${id}/end`, {});
  await page.getByText("Too few seats gave an outcome").waitFor();
  await page.getByText("Watch replay").waitFor();
  assert.equal(await page.getByText("Whoever joins").count(), 0);
  await follow(page, "Watch replay");
  await page.getByText("Commands in all").waitFor();
  const [file] = await Promise.all([page.waitForEvent("download"), press(page, "Download replay")]);
  assert.equal(file.suggestedFilename(), `${id}.replay`);
});

for (const order of ["Remove", "Reissue"]) {
  test(`${order} spares a player who took the seat while the official was being asked`, async (t) => {
    const { api, page, create, open } = await start(t);
    const { id } = await create({ players: ["ann", "bob"] });
    await open(`/matches/${id}`);
    await page.evaluate("void (alert = (text) => (document.body.dataset.alert = text))");
    const path = `**/seats/1/${order.toLowerCase()}`;
    await page.route(path, async (route) => {
      await api.json(`/v1/matches/${id}/seats/1/reissue`, { player: "dan" });
      await route.continue();
    });
    const button = page.getByRole("row", { name: "bob" }).getByRole("button", { name: order });
    const [answer] = await Promise.all([page.waitForResponse(path), button.click()]);
    assert.equal(answer.status(), 409);
    await page.locator("body[data-alert]").waitFor();
    type Seats = { result: { seats: { player: string; removed: boolean }[] } };
    const { player, removed } = (await api.json<Seats>(`/v1/matches/${id}`)).result.seats[1]!;
    assert.deepEqual({ player, removed }, { player: "dan", removed: false });
  });
}

test("on a phone every control is on the screen, and a swipe over the field scrolls", async (t) => {
  const { link } = await startDev(t);
  const page = await openPage(t, link);
  await page.setViewportSize(PHONE);
  const fits = async (all: Locator) => {
    // All are measured in one step, since a list that refreshes may drop a row between two.
    const boxes = await until("some are shown", async () => {
      const boxes = await all.evaluateAll((found) =>
        found.map((it) => ({ text: it.textContent, ...it.getBoundingClientRect().toJSON() })),
      );
      return boxes.length > 0 ? boxes : null;
    });
    for (const { text, x, width } of boxes) {
      assert.ok(x >= 0 && width > 0 && x + width <= PHONE.width - 12, `${text} is cut off`);
    }
  };
  await follow(page, "Matches");
  await fits(page.locator("main :is(td a, td .badge)"));
  await fits(page.locator("main :is(input, select)"));
  if (process.env.SHOT) await page.screenshot({ path: `${process.env.SHOT}.list.png` });
  await page.locator("tbody a").first().click();
  await press(page, "End match");
  await follow(page, "Watch replay");
  await fits(page.locator("footer :is(button, input, select)"));
  assert.equal(
    await page.evaluate("getComputedStyle(document.querySelector('canvas')).touchAction"),
    "auto",
  );
  if (process.env.SHOT) await page.screenshot({ path: process.env.SHOT });
});
