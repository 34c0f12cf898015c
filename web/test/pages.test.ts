// Details of the console's pages that once misled their readers.

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import type { Route } from "playwright-core";
import type { Pass } from "../sdk/src/index.js";
import { card, checkAtEachWidth, fact, follow, openPage, press } from "./support/browser.js";
import { join } from "./support/player.js";
import { startHosts, until } from "./support/server.js";

test("the console's pages", async (t) => {
  const { api } = (await startHosts(t, "--linger-s=1"))[0]!;
  const page = await openPage(t, `${api.url}/console/#key=${api.key}`);
  const open = (path: string) => page.goto(`${api.url}/console/#/${path}`);
  const create = async ({ spec = {}, ...rest }: Record<string, unknown>) => {
    const body = {
      spec: { start_timeout_s: 600, abandon_after_s: 3600, ...(spec as object) },
      ...rest,
    };
    const made = await api.json<{ status: { id: string }; passes: Pass[] }>("/v1/matches", body);
    return { id: made.status.id, passes: made.passes };
  };
  const playing = (id: string) =>
    until("it plays", async () => (await api.match(id)).room.phase === "playing");

  await t.test(
    "find an exact player, and lead from the live matches to an archived one",
    async () => {
      for (const player of ["p1", "p127"]) {
        const { id } = await create({ label: `Cup of ${player}`, players: [player, "q"] });
        await api.json(`/v1/matches/${id}/end`, {});
        await until("it is archived", async () => (await api.match(id)).leader === null);
      }
      await open("matches?search=cup");
      await follow(page, "Look among the replays");
      const shown = async () =>
        (await page.locator("tbody td:first-child a").allTextContents()).join();
      await until("both are found", async () => /Cup.*Cup/.test(await shown()));
      await page.getByLabel("Exact player").fill("p1");
      await until("one is left", async () => (await shown()) === "Cup of p1");
      await checkAtEachWidth(page, "replays");
    },
  );

  for (const [order, seat] of [
    ["Assign", 1],
    ["Reissue", 0],
  ] as const) {
    await t.test(`show the pass though the answer to ${order} is lost`, async (t) => {
      const { id } = await create({ players: ["ann", null] });
      await open(`matches/${id}`);
      await page.evaluate(`window.alert = () => {}; window.prompt = () => "cat"; 0`);
      const lose = { times: 1 };
      await page.route(
        `**/${order.toLowerCase()}`,
        (route) => route.fetch().finally(() => route.abort()),
        lose,
      );
      await press(page, order);
      const pass = await page.getByLabel(`the player of seat ${seat}`).inputValue();
      join(t, api, JSON.parse(pass));
      await until(
        "it connects",
        async () => (await api.match(id)).room.seats[seat]!.presence === "connected",
      );
      assert.equal((await api.match(id)).result!.seats[seat]!.pass_generation, 1);
    });
  }

  await t.test("keep one seat's orders apart from the next one's on a phone", async () => {
    await open(`matches/${(await create({ players: ["a".repeat(40), "bob"] })).id}`);
    await page.setViewportSize({ width: 390, height: 800 });
    const button = (name: string, nth: number) =>
      page.getByRole("button", { name }).nth(nth).boundingBox();
    const [remove, reissue] = [(await button("Remove", 0))!, (await button("Reissue", 1))!];
    assert.ok(reissue.y - remove.y - remove.height >= 20, "they nearly touch");
    await checkAtEachWidth(page, "orders");
  });

  await t.test("tell a spectator of the delay", async (t) => {
    const { id, passes } = await create({ spec: { spectator_delay_turns: 6000 } });
    for (const pass of passes) join(t, api, pass);
    await playing(id);
    await open(`matches/${id}/watch`);
    await page.getByText(/with a delay of 10 min\. Its first turn comes after \d+ s/).waitFor();
    await page.locator("h1").getByText("Delayed").waitFor();
    await checkAtEachWidth(page, "delayed");
  });

  await t.test("lead from a suspended match to its fork", async (t) => {
    const { id, passes } = await create({});
    for (const pass of passes) join(t, api, pass);
    await playing(id);
    await api.json(`/v1/matches/${id}/suspend`, {});
    const fork = await api.json<{ status: { id: string } }>(`/v1/matches/${id}/fork`, {});
    await open(`matches/${id}`);
    await card(page, "Result").locator(`a[href$="${fork.status.id}"]`).waitFor();
    assert.doesNotMatch(await page.locator("main").innerText(), /fork it/);
  });

  await t.test("show an outcome as text, one seat as one, and dates in one form", async (t) => {
    const { id, passes } = await create({ spec: { seats: 1 } });
    const { client } = join(t, api, passes[0]!);
    await until("it has played", () => client.playedTurns > 1);
    client.finishWith(new TextEncoder().encode("Zoë won"));
    await open(`matches/${id}`);
    await page.getByText('"Zoë won"').waitFor();
    await page.getByText("of 1 seat", { exact: true }).waitFor();
    const day = /^\d\d? \w+ \d{4}/;
    assert.match(await fact(page, "Created"), day);
    assert.match(await page.locator(".track-row > .dim").innerText(), day);
  });

  await t.test("say that a cell may be missing", async () => {
    const lists = /\/v1\/(search|matches)\?/;
    await page.route(lists, async (route) => {
      const json = await (await route.fetch()).json();
      await route.fulfill({ json: { ...json, cells_unconfirmed: true } });
    });
    for (const list of ["Matches", "Replays"]) {
      await follow(page, list);
      await page.getByRole("heading", { name: list }).waitFor();
      await page.getByText("a whole cell's matches may be missing").waitFor();
    }
    await page.unrouteAll({ behavior: "wait" });
    await follow(page, "Overview");
  });

  await t.test("word an error of the operating system plainly", async () => {
    const message = "cannot reach host 2: tcp connect error: Connection refused (os error 111)";
    await page.route("**/v1/search?*", (route) =>
      route.fulfill({ status: 503, json: { message } }),
    );
    await open("replays");
    await page.getByRole("alert").getByText("Cannot reach host 2.").click();
    assert.match(
      await page.getByRole("alert").filter({ hasText: "host 2" }).innerText(),
      /Connection refused$/,
    );
  });

  const outage = (route: Route) => route.fulfill({ status: 503, json: { message: "it is down" } });
  const amend = (url: string | RegExp, change: (json: any) => object) =>
    page.route(url, async (route) =>
      route.fulfill({ json: change(await (await route.fetch()).json()) }),
    );
  const amid = (name: string, story: (t: TestContext) => Promise<void>) =>
    t.test(name, async (t) => {
      await page.unrouteAll({ behavior: "wait" });
      await story(t).finally(() => page.unrouteAll({ behavior: "wait" }));
    });

  await amid("call no cell healthy whose store is down", async () => {
    const notices = ["Host 1 cannot use the archive at present: connection refused"];
    await amend("**/v1/cluster", (json) => ({ ...json, problems: [], notices }));
    await open("");
    await page.getByText(notices[0]!).waitFor();
    await page.locator("header.top .badge.warn").getByText("1 notice").waitFor();
  });

  await amid("show a replay, a timeline and a live match once an outage is over", async () => {
    const [live, ended] = [(await create({})).id, (await create({})).id];
    await api.json(`/v1/matches/${ended}/end`, {});
    for (const [path, request, before, after] of [
      [`replays/${ended}`, "**/replay?*", "It is down", "Download replay"],
      [
        `matches/${ended}`,
        "**/timeline",
        "It cannot be read just now",
        /None was kept|without a stall/,
      ],
      [`matches/${live}/watch`, "**/passes", "It is down", "Watching as a spectator"],
    ] as const) {
      await page.route(request, outage);
      await open(path);
      await page.getByText(before).waitFor();
      await page.unroute(request);
      await page.getByText(after).first().waitFor();
    }
  });

  await amid(
    "say neither that a match stands still nor that it has no forks on a guess",
    async () => {
      const { id } = await create({});
      await api.json(`/v1/matches/${id}/end`, {});
      await page.route("**/forks", outage);
      await page.route(`**/v1/matches/${id}`, outage);
      await amend("**/v1/cluster", (json) => ({
        ...json,
        groups: json.groups.map((it: object) => ({ ...it, stalled: true })),
      }));
      await open(`matches/${id}`);
      await page.getByText("cannot save turns").waitFor();
      assert.doesNotMatch(await page.locator("main").innerText(), /This match stands still/);
      await page.unroute(`**/v1/matches/${id}`);
      await page.getByText("Its forks cannot be listed just now").waitFor();
    },
  );

  await amid("say that no replay fits only if every cell was searched", async () => {
    await amend("**/v1/search?*", (json) => ({
      ...json,
      matches: [],
      next: null,
      incomplete_cells: [0],
    }));
    await open("replays?search=cup");
    await page.getByText("None can be listed just now").waitFor();
  });

  await amid(
    "name a substitute whose hash diverged, and call no lagging game smooth",
    async (t) => {
      const { id, passes } = await create({});
      for (const pass of passes) join(t, api, pass);
      await playing(id);
      await amend("**/timeline", (json) => ({
        ...json,
        findings: [],
        seats: json.seats.map((it: object) => ({ ...it, minutes: 1 })),
      }));
      await open(`matches/${id}`);
      await card(page, "Timeline").getByText("Smooth").waitFor();
      await amend(`**/v1/matches/${id}`, (json) => {
        json.room.seats[1].lagging = true;
        json.room.divergences = [{ turn: 0, minority: [], hashes: [] }];
        json.room.flag_senders = [{ turn: 0, substitutes: [{ seat: 1, player: "max" }] }];
        return json;
      });
      await card(page, "Divergences").getByText("The hash of seat 1 came from max").waitFor();
      assert.doesNotMatch(await card(page, "Timeline").innerText(), /Smooth/);
    },
  );

  // This comes last, since it stops the page's clock.
  await t.test("take no second click for the button that has moved under it", async () => {
    const { id } = await create({});
    await open(`matches/${id}`);
    const start = page.getByRole("button", { name: "Start now" });
    await start.click({ trial: true });
    await page.clock.install();
    const polls: (() => void)[] = [];
    await page.route(
      `**/v1/matches/${id}`,
      (route) => void polls.push(() => void route.continue()),
    );
    const answer = await until("the status is asked for", () => polls[0]);
    await page.clock.pauseAt((await page.evaluate(() => Date.now())) + 5000);
    await Promise.all([page.waitForResponse("**/start"), start.dispatchEvent("click")]);
    await playing(id);
    await page.clock.runFor(250);
    answer();
    await page.evaluate("window.confirm = () => ((window.hasAsked = true), false); 0");
    await page.getByRole("button", { name: "Suspend" }).dispatchEvent("click");
    assert.equal(await page.evaluate("window.hasAsked"), undefined);
  });
});
