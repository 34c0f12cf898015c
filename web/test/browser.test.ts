// The console that is built into the binary, in headless Chromium, against real clusters.

import assert from "node:assert/strict";
import { test } from "node:test";
import type { Page } from "playwright-core";
import { inputsOf, readReplay, type Pass } from "../sdk/src/index.js";
import { fact, follow, openPage, press } from "./support/browser.js";
import { join } from "./support/player.js";
import { startDev, startHosts, until } from "./support/server.js";

const turnOn = async (page: Page) => parseInt((await fact(page, "Turn")).replaceAll(",", ""));

async function playOn(page: Page, turns: number): Promise<void> {
  const goal = (await turnOn(page)) + turns;
  await until(`the page is at turn ${goal}`, async () => (await turnOn(page)) >= goal);
}

async function matchOn(page: Page): Promise<string> {
  return (await page.getByText("Details").getAttribute("href"))!.split("/").at(-1)!;
}

/** No unit can be beside the map, so each of these clicks is an order and not a selection. */
async function march(page: Page, clicks: number): Promise<void> {
  for (let y = 10; y < 10 + clicks; y++) await page.click("canvas", { position: { x: 5, y } });
}

test("a browser plays beside Rust bots, outlives the leader, and ends on their hash", async (t) => {
  const { link, api } = await startDev(t);
  const page = await openPage(t, link);
  await follow(page, "Play");
  await playOn(page, 5);
  const id = await matchOn(page);
  await until("it predicts", async () => (await fact(page, "Turns predicted")) !== "0");
  await march(page, 5);

  const { leader } = await api.match(id);
  assert.equal(await fact(page, "Edge"), `Node ${leader}`);
  await press(page, "Kill the leader");
  await march(page, 15);
  await page
    .getByText(/Moved to node/)
    .first()
    .waitFor();
  await playOn(page, 20);
  assert.notEqual((await api.match(id)).leader, leader);
  await until("all is saved", async () => (await fact(page, "Commands saved")) === "20");

  await api.json(`/v1/matches/${id}/end`, {});
  const hash = await fact(page, "Final hash");
  await follow(page, "Watch replay");
  const { room, spec } = await api.match(id);
  assert.deepEqual(
    room.final_hashes,
    [...Array(spec.seats).keys()].map((seat) => [seat, hash]),
  );
  assert.deepEqual(room.divergences, []);
  const { turns } = readReplay(await api.bytes(`/v1/matches/${id}/replay?codec=plain`));
  assert.equal(turns.flatMap(inputsOf).filter(({ seat }) => seat === 0).length, 20);

  await press(page, "Pause");
  const ending = turns.findIndex(({ items }) => items.some(({ kind }) => kind === "ending"));
  for (const played of [turns.length, ending + 1]) {
    await page.getByLabel("Turn").fill(String(played));
    await until("the replay is there", async () => (await turnOn(page)) === played);
    assert.equal(await fact(page, "Final hash"), hash);
  }
});

test("a player who reloads the page has the same seat, and the same world", async (t) => {
  const { link, api } = await startDev(t);
  const page = await openPage(t, link);
  await follow(page, "Play");
  await playOn(page, 5);
  const id = await matchOn(page);
  await march(page, 2);
  await until("they are saved", async () => (await fact(page, "Commands saved")) === "2");
  await page.reload();
  await playOn(page, 5);
  assert.equal(await matchOn(page), id);
  await march(page, 3);
  await until("these are saved", async () => (await fact(page, "Commands saved")) === "3");
  await press(page, "End match");
  await page.getByText("Play again").waitFor();
  const hashes = (await api.match(id)).room.final_hashes.map(([, hash]) => hash);
  assert.deepEqual(hashes, Array(8).fill(await fact(page, "Final hash")));
  await follow(page, "Play again");
  await until("a new match is on", async () => (await matchOn(page)) !== id);
});

test("the button that makes a bot diverge gets it flagged", async (t) => {
  const page = await openPage(t, (await startDev(t)).link);
  await follow(page, "Matches");
  await page.locator("tbody a").first().click();
  await page.getByText("No two seats have reported different hashes").waitFor();
  await press(page, "Make a bot diverge");
  await page.locator(".divergence").first().waitFor();
});

test("an official pauses a match, reissues a seat and removes another, and sees the result", async (t) => {
  const { api } = (await startHosts(t))[0]!;
  const body = { spec: { seats: 3 }, players: ["ann", "bob", "cat"] };
  const { passes } = await api.json<{ passes: Pass[] }>("/v1/matches", body);
  const [ann, bob, cat] = passes.map((pass) => join(t, api, pass).client);
  const page = await openPage(t, `${api.url}/#key=${api.key}`);
  await page.goto(`${api.url}/#/matches/${passes[0]!.match_id}`);
  const order = (player: string, name: string) =>
    page.getByRole("row", { name: player }).getByRole("button", { name }).click();

  await press(page, "Pause match");
  await page.getByText("paused by: official").waitFor();
  await order("bob", "Reissue");
  const pass = JSON.parse(await page.getByLabel("Give this pass").inputValue());
  const substitute = join(t, api, pass).client;
  await order("cat", "Remove");
  await until("the old passes are refused", () => bob!.isOver && cat!.isOver);
  await press(page, "Resume match");
  for (const client of [ann!, substitute]) client.finishWith(new TextEncoder().encode("ann won"));

  await page.getByText("Agreed", { exact: true }).waitFor();
  assert.equal(await page.getByText('"ann won"').count(), 2);
  await page.getByText("Removed", { exact: true }).waitFor();
  assert.notEqual(await fact(page, "Ended"), "–");
  if (process.env.SHOT) await page.screenshot({ path: process.env.SHOT });
});

test("an official starts a match now and fills its open seat twice, and sees both occupants", async (t) => {
  const { api } = (await startHosts(t))[0]!;
  const body = { spec: { start_timeout_s: 600 }, players: ["ann", null] };
  const { passes } = await api.json<{ passes: Pass[] }>("/v1/matches", body);
  const page = await openPage(t, `${api.url}/#key=${api.key}`);
  await page.goto(`${api.url}/#/matches/${passes[0]!.match_id}`);
  await page.evaluate(`window.prompt = () => "<b>bob</b>"`);
  await press(page, "Start now");
  await page.getByText("Pause match").waitFor();
  await press(page, "Assign");
  const bob = join(t, api, JSON.parse(await page.getByLabel("Give this pass").inputValue()));
  await until("the newcomer plays", () => bob.first === 0);
  await page.getByRole("row", { name: "bob" }).getByRole("button", { name: "Remove" }).click();
  await page.getByText("Removed", { exact: true }).waitFor();
  await press(page, "Assign");
  await page.getByText(/<b>bob<\/b> from turn \d+ \(removed\)/).waitFor();
  assert.equal(await page.getByText("<b>bob</b> from turn").count(), 2);
  if (process.env.SHOT) await page.screenshot({ path: process.env.SHOT });
});

test("the page of a match that was cut off says why, and offers its replay but no order", async (t) => {
  const { api } = (await startHosts(t))[0]!;
  const body = { spec: { seats: 2 }, players: ["ann", "bob"] };
  const { status } = await api.json<{ status: { id: string; room: object } }>("/v1/matches", body);
  const page = await openPage(t, `${api.url}/#key=${api.key}`);
  const cut_off = { turns: 120, reason: "ahead", ahead: [1], confirming: [0] };
  const json = { ...status, room: { ...status.room, phase: "cut_off", turns: 120 }, cut_off };
  await page.route(`**/v1/matches/${status.id}`, (route) => route.fulfill({ json }));
  await page.goto(`${api.url}/#/matches/${status.id}`);

  const notice = await page.getByText("Cut off after 120 turns, with no result").textContent();
  assert.match(notice!, /Claimed more turns: seat 1\. Confirmed the hosts' turns: seat 0\./);
  await page.getByRole("button", { name: "Download replay" }).waitFor();
  assert.equal(await page.getByRole("button", { name: /Reissue|Remove|End match/ }).count(), 0);
  if (process.env.SHOT) await page.screenshot({ path: process.env.SHOT });
});

test("over https and wss, the console asks for the key, finds a match and watches it", async (t) => {
  const { api } = (await startHosts(t))[0]!;
  const create = (label: string) => api.json<{ passes: Pass[] }>("/v1/matches", { label });
  for (let round = 0; round < 30; round++) await create(`round ${round}`);
  const players = (await create("<b>final</b>")).passes.map((pass) => join(t, api, pass));
  const page = await openPage(t, api.url);
  const rows = (count: number) =>
    until(`${count} rows`, async () => (await page.locator("tbody tr").count()) === count);

  await page.getByLabel("API key").fill("wrong");
  await press(page, "Open the console");
  await page.getByText("That key was refused").waitFor();
  await page.getByLabel("API key").fill(api.key);
  await press(page, "Open the console");
  await page.getByText("3 hosts · 31 live matches").waitFor();
  assert.equal(await page.getByText("Kill").count(), 0);

  await follow(page, "Matches");
  await rows(25);
  await press(page, "Next");
  await rows(6);
  await page.getByLabel("Search").fill("round 1");
  await rows(11);
  await page.getByLabel("Search").fill("");
  await page.getByLabel("Phase").selectOption("playing");
  await rows(1);
  await follow(page, "<b>final</b>");
  await follow(page, "Watch live");
  await playOn(page, 5);
  for (const { client } of players) client.send(Uint8Array.of(1, 63, 128, 128));
  await playOn(page, 5);
  for (const { client } of players) client.finish();
  const hash = await until("the end", () => players[0]!.hash);

  // Nothing in its setup says that this is the reference game, so it is not drawn as that.
  for (const next of ["Watch replay", "Details"]) {
    await page.getByText("The console cannot draw this game").waitFor();
    assert.equal(await fact(page, "Final hash"), hash);
    assert.equal(await page.locator("canvas, .scores").count(), 0);
    await follow(page, next);
    await page.getByText(next === "Details" ? "Setup" : "Commands in all").waitFor();
  }
});

test("the console works with a key of each scope, and offers only what that key may do", async (t) => {
  const { api, keyOf } = (await startHosts(t))[0]!;
  const page = await openPage(t, api.url);
  for (const scope of ["read-only", "matchmaker", "operator"]) {
    const request = { label: `for ${scope}`, spec: { start_timeout_s: 0 } };
    const { status } = await api.json<{ status: { id: string } }>("/v1/matches", request);
    await page.getByLabel("API key").fill(keyOf(scope));
    await press(page, "Open the console");
    await follow(page, "Matches");
    await follow(page, request.label);
    await page.getByText("Setup").waitFor();
    if (scope === "read-only") {
      await page.getByText("Read-only key").waitFor();
      assert.equal(await page.getByText(/End match|Pause match|Reissue|Watch live/).count(), 0);
      await api.json(`/v1/matches/${status.id}/end`, {});
    } else {
      await page.getByText("Watch live").waitFor();
      await press(page, "End match");
    }
    await follow(page, "Watch replay");
    await page.getByText("Commands in all").waitFor();
    await press(page, "Sign out");
  }
});
