// What the console tells an official must be true, and each of their orders is carried out once.

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import type { Page } from "playwright-core";
import type { Timeline } from "../console/src/timeline/wire.js";
import type { Dev, Relative } from "../console/src/wire.js";
import { referenceGame } from "../game/game.js";
import type { Pass } from "../sdk/src/index.js";
import { card, checkAtEachWidth, follow, openPage, press } from "./support/browser.js";
import { join } from "./support/player.js";
import { startDev, startHosts, until } from "./support/server.js";

async function start(t: TestContext, body: object = {}) {
  const hosts = await startHosts(t);
  const { api } = hosts[0]!;
  const created = await api.json<{ passes: (Pass | null)[] }>("/v1/matches", {
    label: "Final",
    ...body,
  });
  const passes = created.passes.filter((it) => it !== null);
  const id = passes[0]!.match_id;
  const page = await openPage(t, `${api.url}/console/#key=${api.key}`);
  const open = (rest = "") => page.goto(`${api.url}/console/#/matches/${id}${rest}`);
  const play = async (turns = 1) => {
    for (const pass of passes) join(t, api, pass);
    await until("it plays", async () => (await api.match(id)).room.turns > turns);
  };
  return { hosts, api, passes, id, page, open, play };
}

const NO_DETAILS = {
  ...{ seat: null, player: null, node: null, times: 1, cost_ms: 0, reconnected: false },
  ...{
    dropped_unix_ms: null,
    paused: false,
    loss_percent: null,
    round_trip_ms: null,
    lag_ms: null,
  },
};

/** Has the page read this timeline, of faults that real hosts could not be made to repeat. */
function withTimeline(page: Page, change: (timeline: Timeline) => void = () => {}) {
  const seat = {
    ...{ players: [], open: false, minutes: 1, rough_minutes: 0, rough_by_servers: 0 },
    ...{
      round_trip_ms: 1,
      reconnections: 0,
      stall_count: 0,
      connections: [],
      stalls: [],
      spans: [],
    },
  };
  const json: Timeline = {
    standing_since_unix_ms: null,
    findings: [],
    stalls: [],
    leaders: [{ node: 1, from_unix_ms: 0, failover: false }],
    seats: Array(13).fill(seat),
  };
  change(json);
  return page.route("**/timeline", (route) => route.fulfill({ json }));
}

test("a divergence names the player who sent the hash, though the seat has changed hands since", async (t) => {
  const { api, passes, id, page, open } = await start(t, {
    spec: { seats: 3, turn_hz: 30 },
    players: ["ann", "bob", "cat"],
  });
  for (const pass of passes)
    join(
      t,
      api,
      pass,
      undefined,
      pass.seat === 1 ? { ...referenceGame, hash: () => 1n } : referenceGame,
    );
  const { turn } = await until(
    "it diverges",
    async () => (await api.match(id)).room.postmortems?.[0],
  );
  await api.json(`/v1/matches/${id}/seats/1/remove`, {});
  await until("the seat is vacant", async () => (await api.match(id)).room.seats[1]!.vacant);
  await api.json(`/v1/matches/${id}/seats/1/assign`, { player: "dan" });
  await open(`/divergences/${turn}`);
  assert.equal(await card(page, "Seat 1").locator('[data-fact="Players"]').textContent(), "bob");
  await open("/divergences/abc");
  await page.getByText("That is not a turn's number").waitFor();
});

test("a divergence names the substitute who sent a hash of a turn before their time", async (t) => {
  const { api, id, page, open, play } = await start(t, {
    spec: { seats: 3, turn_hz: 30 },
    players: ["ann", "bob", "cat"],
  });
  await play(60);
  const { pass } = await api.json<{ pass: Pass }>(`/v1/matches/${id}/seats/1/reissue`, {
    player: "max",
  });
  join(t, api, pass, undefined, { ...referenceGame, hash: () => 1n });
  const { turn } = await until(
    "it diverges",
    async () => (await api.match(id)).room.postmortems?.[0],
  );
  const reissuedAt = (await api.match(id)).result!.seats[1]!.occupants[1]!.from_turn!;
  assert.ok(turn < reissuedAt, "the flag is of a turn that Bob had played");
  await open(`/divergences/${turn}`);
  assert.equal(await card(page, "Seat 1").locator('[data-fact="Players"]').textContent(), "max");
  await checkAtEachWidth(page, "divergence");
});

test("a suspended match is called so, and nobody is told to find its winner", async (t) => {
  const { id, page, open, play } = await start(t);
  await play();
  await open();
  await press(page, "Suspend");
  await page.locator("h1").getByText("Suspended").waitFor();
  await card(page, "Result").getByText("To go on, fork it").waitFor();
  assert.doesNotMatch(await page.locator("main").innerText(), /Adjudicate|Unconfirmed/);
  for (const list of ["Matches", "Replays"]) {
    await follow(page, list);
    await page.getByRole("heading", { name: list }).waitFor();
    await Promise.all([
      page.waitForResponse(new RegExp(`search=${id}`)),
      page.getByLabel("Search").fill(`"${id}"`),
    ]);
    await page.getByRole("row", { name: "Final" }).getByText("Suspended").waitFor();
  }
});

test("an outage is not taken for a cell with no matches, or for a smoother one", async (t) => {
  const { hosts, page } = await start(t, { spec: { start_timeout_s: 600 } });
  for (const host of hosts.slice(1)) host.process.kill("SIGSTOP");
  await follow(page, "Matches");
  await page.getByText(/no leader just now/).waitFor();
  await page.getByText("None can be listed just now").waitFor();
  await follow(page, "Overview");
  await page.getByText("what hosts 2, 3 counted is missing").waitFor();
});

test("a second click does not undo a pause", async (t) => {
  const { api, id, page, open, play } = await start(t);
  await play();
  await open();
  const button = page.getByRole("button", { name: /(Pause|Resume) match/ });
  await button.waitFor();
  // The page's clock stands, so that the next status comes 250 ms after the first click on any machine.
  await page.clock.install();
  const polls: (() => void)[] = [];
  await page.route(`**/v1/matches/${id}`, (route) => void polls.push(() => void route.continue()));
  const answer = await until("the status is asked for", () => polls[0]);
  await page.clock.pauseAt((await page.evaluate(() => Date.now())) + 5000);
  await Promise.all([page.waitForResponse("**/pause"), button.dispatchEvent("click")]);
  await page.clock.runFor(250);
  answer();
  await page.getByText("Resume match").waitFor();
  await page.evaluate("window.fetch = () => ((window.hasAsked = true), new Promise(() => {})); 0");
  await button.dispatchEvent("click");
  assert.equal(await page.evaluate("window.hasAsked"), undefined);
  assert.equal((await api.match(id)).room.phase, "paused");
});

test("a page that has not heard of one host's death does not kill a second", async (t) => {
  const { link, api } = await startDev(t);
  const page = await openPage(t, link);
  await follow(page, "Matches");
  await page.locator("tbody a").first().click();
  await page.getByText("Kill the leader").waitFor();
  await page.route("**/v1/cluster", (route) => route.abort());
  await page.getByText("The server does not answer").waitFor();
  const dead = async () => (await api.json<Dev>("/dev")).hosts.filter((it) => !it.running);
  await press(page, "Kill the leader");
  const first = await until("it is dead", async () => (await dead())[0]);
  await page.locator(".metric strong", { hasText: new RegExp(`Host [^${first.id}]`) }).waitFor();
  await press(page, "Kill the leader");
  await page.getByRole("button", { name: "Kill the leader" }).click({ trial: true });
  assert.deepEqual(await dead(), [first]);
});

test("a fork is made once though its answer is lost, and has passes and no lag", async (t) => {
  const { api, id, page, open, play } = await start(t, {
    spec: { seats: 3, turn_hz: 30 },
    players: ["ann", "bob", null],
  });
  await play(60);
  await api.json(`/v1/matches/${id}/suspend`, {});
  await open();
  await page.evaluate("window.alert = (words) => (document.title = words); 0");
  await page.route("**/fork", (route) => route.fetch().then(() => route.abort()), { times: 1 });
  await press(page, "Fork");
  await until("it has failed", async () => /does not answer/.test(await page.title()));
  await press(page, "Fork");
  await page.getByRole("link", { name: "Parent" }).waitFor();

  assert.equal((await api.json<{ forks: Relative[] }>(`/v1/matches/${id}/forks`)).forks.length, 1);
  assert.doesNotMatch(await card(page, "Seats").innerText(), /\d s/);
  await page.reload();
  const players = [];
  for (const seat of [0, 1]) {
    const pass = await page.getByLabel(`the player of seat ${seat}`).inputValue();
    players.push(join(t, api, JSON.parse(pass)));
  }
  for (const player of players) {
    await until("it plays", () => player.first >= 0);
    assert.ok(player.first > 60, "it has played from the seed");
  }
});

test("a fork whose answer was lost does not stand in for that of the suspended match", async (t) => {
  const { api, id, page, open, play } = await start(t, {
    spec: { seats: 3, turn_hz: 30 },
    players: ["ann", "bob", null],
  });
  await play(60);
  await open();
  await page.evaluate("window.alert = (words) => (document.title = words); 0");
  await page.route("**/fork", (route) => route.fetch().then(() => route.abort()), { times: 1 });
  await press(page, "Fork");
  await until("it has failed", async () => /does not answer/.test(await page.title()));
  await api.json(`/v1/matches/${id}/suspend`, {});
  await page.reload();
  await press(page, "Fork");
  await page.getByRole("link", { name: "Parent" }).waitFor();
  assert.equal((await api.json<{ forks: Relative[] }>(`/v1/matches/${id}/forks`)).forks.length, 2);
});

test("a timeline names hosts that were down, and a connection that broke on a bad line", async (t) => {
  const { page, open } = await start(t);
  const during = (from: number, until: number) => ({
    from_unix_ms: 1000 * from,
    until_unix_ms: 1000 * until,
  });
  await withTimeline(page, ({ findings, leaders }) => {
    leaders.push({ node: 1, from_unix_ms: 16_000, failover: true });
    findings.push(
      { ...NO_DETAILS, ...during(10, 15), kind: "outage", server_fault: true },
      {
        ...NO_DETAILS,
        ...during(30, 32),
        kind: "connection_lost",
        server_fault: false,
        seat: 0,
        loss_percent: 3,
      },
    );
  });
  await open();
  const words = await card(page, "Timeline").innerText();
  for (const part of [
    /two of its three hosts were down/,
    /lost their connection.* 3% of the packets/,
    /0 changes of leader/,
  ]) {
    assert.match(words, part);
  }
});

test("a timeline says so when the cause of a stall is unknown", async (t) => {
  const { page, open } = await start(t);
  const unknown = {
    from_unix_ms: 30_000,
    until_unix_ms: 32_000,
    server_fault: false,
    seat: 0,
  } as const;
  await withTimeline(page, ({ findings }) => {
    for (const kind of ["connection_lost", "short_stall", "long_stall", "silent"] as const) {
      findings.push({ ...NO_DETAILS, ...unknown, kind });
    }
  });
  await open();
  const findings = page.locator(".findings li", { hasText: "No fault recorded" });
  await findings.nth(3).waitFor();
  for (const words of await findings.allInnerTexts()) {
    assert.match(words, /recorded no fault that explains it|would explain it/);
    assert.doesNotMatch(words, /no fault of their own|server failed|game hung/);
  }
});

test("a timeline calls neither a stranger's play smooth, nor a match that has just frozen", async (t) => {
  const { hosts, page, open, play } = await start(t);
  await play();
  await withTimeline(page);
  await open();
  const verdict = (words: string) => page.locator(".findings .badge", { hasText: words }).waitFor();
  await verdict("Smooth");
  await page.getByLabel("Player or seat").fill("nobody");
  await verdict("No such player");
  await page.getByLabel("Player or seat").fill("");
  for (const host of hosts.slice(1)) host.process.kill("SIGSTOP");
  await verdict("No verdict yet");
});

test("a player who is away comes before open seats, and a long id hides no order on a phone", async (t) => {
  const players = [...Array(18).fill(null), "ann", "x".repeat(64)];
  const { api, passes, page, open } = await start(t, { spec: { seats: 20 }, players });
  const [, last] = passes.map((pass) => join(t, api, pass));
  await until("it plays", () => last!.first >= 0);
  last!.client.close();
  await page.setViewportSize({ width: 390, height: 800 });
  await open();
  await card(page, "Seats")
    .getByText(/Away|Dropped/)
    .waitFor();
  await card(page, "Seats").locator("tbody tr").first().getByText("Seat 19").waitFor();
  const remove = page.getByRole("button", { name: "Remove" }).last();
  const right = await remove.evaluate((it) => it.getBoundingClientRect().right);
  assert.ok(right <= 390, `it ends at ${right} px`);
});
