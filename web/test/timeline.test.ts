// What a match's page says after real faults. A busy machine adds stalls of its own, so these tests look only for what
// each fault must leave. crates/core/host/tests/stories/findings.rs checks the times, and that nothing else is said.

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import type { Timeline } from "../console/src/timeline/wire.js";
import type { Pass } from "../sdk/src/index.js";
import { card, checkAtEachWidth, openPage } from "./support/browser.js";
import { Line } from "./support/line.js";
import { join } from "./support/player.js";
import { startHosts, stop, until, type Host } from "./support/server.js";

/** Creates a match of Ann and Bob, and waits until both are playing. */
async function play(
  t: TestContext,
  { api }: Host,
  { spec = {}, ...rest }: Record<string, object> = {},
) {
  const body = { players: ["ann", "bob"], spec: { abandon_after_s: 3600, ...spec }, ...rest };
  const created = await api.json<{ passes: (Pass | null)[] }>("/v1/matches", body);
  const [annPass, bobPass] = created.passes as [Pass, Pass];
  const [id, line] = [annPass.match_id, new Line(api)];
  join(t, api, annPass);
  const bob = join(t, api, bobPass, line.dial);
  const seats = async () => (await api.match(id)).room.seats.slice(0, 2);
  await until("both are ready", async () =>
    (await seats()).every((it) => it.presence === "connected"),
  );
  if (created.passes.length > 2) await api.json(`/v1/matches/${id}/start`, {});
  const timeline = () => api.json<Timeline>(`/v1/matches/${id}/timeline`);
  await until("both have played", async () =>
    (await timeline()).seats.slice(0, 2).every((it) => it.minutes > 0),
  );
  const page = await openPage(t, `${api.url}/console/#key=${api.key}`);
  await page.goto(`${api.url}/console/#/matches/${id}`);
  /** Waits for a finding, and returns the seconds that the pattern captures, if it does. */
  const finding = (words: RegExp, secondsMin = 0) =>
    until(`the page says ${words}`, async () => {
      await page.evaluate(`document.querySelector(".findings button")?.click()`);
      const all = await page.locator(".findings p").allTextContents();
      return all.map((it) => words.exec(it)).find((it) => it && Number(it[1] ?? 0) >= secondsMin);
    });
  const untilBob = (presence: string) =>
    until(`Bob is ${presence}`, async () => (await seats())[1]!.presence === presence);
  const playOn = async (turns: number) => {
    const last = (await api.match(id)).room.turns + turns;
    await until("the match has gone on", async () => (await api.match(id)).room.turns > last);
  };
  return { id, bob, bobPass, line, page, timeline, finding, untilBob, playOn };
}

test("a timeline tells of each player's own trouble", async (t) => {
  const host = (await startHosts(t, "--linger-s=1"))[0]!;
  const { api } = host;
  const soonDropped = { spec: { drop_after_s: 4 } };

  await t.test("a line that dies in silence and never returns, also once archived", async (t) => {
    const { id, line, page, finding } = await play(t, host, soonDropped);
    t.after(line.mute());
    const words =
      /^bob \(seat 1\) lost their connection at \d\d:\d\d:\d\d.* were dropped at .* have not come back/;
    await finding(words);
    await checkAtEachWidth(page, "dead-line");
    await api.json(`/v1/matches/${id}/end`, {});
    await until("it is archived", async () => (await api.match(id)).leader === null);
    await page.reload();
    await finding(words);
  });

  await t.test("a player who comes back with a new client", async (t) => {
    const { bobPass, line, finding, untilBob } = await play(t, host, soonDropped);
    line.cut();
    await untilBob("dropped");
    await finding(/^bob .* were dropped at/);
    join(t, api, bobPass);
    await finding(/^bob \(seat 1\) lost their connection for ([\d.]+) s .* they came back/, 3);
  });

  await t.test("a player for whom the match pauses", async (t) => {
    const policy = { disconnect_pause_s: 600 };
    const { bobPass, line, finding } = await play(t, host, { policy });
    line.cut();
    await finding(/^bob .* The match paused for them\. They were not dropped/);
    join(t, api, bobPass);
    await finding(/^bob .* The match paused for them.* they came back/);
  });

  await t.test("a game loop that stops while its socket lives", async (t) => {
    const { bob, finding, playOn } = await play(t, host);
    bob.hangs = true;
    await playOn(65);
    bob.hangs = false;
    await finding(/^The game of bob \(seat 1\) fell ([\d.]+) s behind/, 6);
  });

  await t.test("a player whose seat then goes to another", async (t) => {
    const { id, line, page, finding, untilBob, timeline } = await play(t, host, soonDropped);
    line.cut();
    await finding(/^bob .* were dropped at/);
    await api.json(`/v1/matches/${id}/seats/1/remove`, {});
    await untilBob("left");
    const assigned = await api.json<{ pass: Pass }>(`/v1/matches/${id}/seats/1/assign`, {
      player: "cat",
    });
    join(t, api, assigned.pass);
    await until(
      "Cat has played",
      async () => (await timeline()).seats[1]!.connections.at(-1)!.player === "cat",
    );
    await page.reload();
    await finding(/^bob \(seat 1\) lost their connection .* have not come back/);
    assert.doesNotMatch(
      await page.locator(".findings").innerText(),
      /cat .* dropped|bob, then cat/,
    );
    await page.locator("summary", { hasText: "bob, then cat" }).click();
    await checkAtEachWidth(page, "new-player");
  });

  await t.test("five who never came, among 100 seats of which 85 are open", async (t) => {
    const others = Array.from({ length: 10 }, (_, n) => `p${n}`);
    const absent = ["n1", "n2", "n3", "n4", "n5"];
    const players = [...Array(85).fill(null), ...others, ...absent];
    const body = { players, spec: { seats: 100, start_timeout_s: 1, abandon_after_s: 3600 } };
    const { passes } = await api.json<{ passes: (Pass | null)[] }>("/v1/matches", body);
    const id = passes[85]!.match_id;
    for (const pass of passes.slice(85, 95)) join(t, api, pass!);
    const noShows = async () => (await api.match(id)).result!.seats.filter((it) => it.no_show);
    await until("only those five are missing", async () => (await noShows()).length === 5);
    const page = await openPage(t, `${api.url}/console/#key=${api.key}`);
    await page.goto(`${api.url}/console/#/matches/${id}`);
    const timeline = card(page, "Timeline");
    await timeline.getByText("85 of 100 seats open").waitFor();
    for (const name of absent) await timeline.locator("summary", { hasText: name }).waitFor();
    await timeline.getByText("n1 (seat 95) never came.").waitFor();
    assert.equal(await timeline.locator("summary", { hasText: "Open" }).count(), 0);
    await checkAtEachWidth(page, "large");
  });
});

test("a timeline tells of a lost leader, and of a stop of all hosts", async (t) => {
  const hosts = await startHosts(t);
  const { bob, page, finding, playOn } = await play(t, hosts[0]!);

  // Bob's edge is on the leader, unless the machine is so busy that leadership has moved.
  const edge = await until("Bob has an edge", () => bob.client.edge);
  const killed = hosts.find((it) => it.id === edge)!;
  await stop(killed.process, "SIGKILL");
  await until("he has moved", () => ![null, edge].includes(bob.client.edge));
  killed.restart();
  await playOn(30);
  await finding(
    /^The whole match froze for|^Players were interrupted for|^bob .* was slow or failed/,
  );
  await checkAtEachWidth(page, "failover");

  await Promise.all(hosts.map((host) => stop(host.process, "SIGKILL")));
  await sleep(6000);
  for (const host of hosts) host.restart();
  await finding(/^The whole match froze for ([\d.]+) s .* hosts were down/, 6);
  await finding(/^All the match's hosts had stopped before .* is lost/);
  await checkAtEachWidth(page, "outage");
});

test("figures are marked as stale while no host answers, and no longer once one does", async (t) => {
  const hosts = await startHosts(t);
  const { api } = hosts[0]!;
  const page = await openPage(t, `${api.url}/console/#key=${api.key}`);
  await page.getByRole("row", { name: "Host 3 Ready" }).waitFor();
  await Promise.all(hosts.map((host) => stop(host.process, "SIGKILL")));
  await page.getByText("The server does not answer").waitFor();
  await page.getByText(/figures below are stale\. They are from \d\d:\d\d:\d\d/).waitFor();
  assert.doesNotMatch(await page.locator("main").innerText(), /Ready|Healthy|0 matches/);
  await checkAtEachWidth(page, "stale");
  for (const host of hosts) host.restart();
  await page.getByRole("row", { name: "Host 3 Ready" }).waitFor();
  await page.getByText("are stale").waitFor({ state: "hidden" });
});
