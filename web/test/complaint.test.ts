// A player says "it lagged", and support finds out why in the console.

import { Agent } from "node:https";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import WebSocket from "ws";
import type { Timeline } from "../console/src/timeline/wire.js";
import type { Cluster } from "../console/src/wire.js";
import type { Pass } from "../sdk/src/index.js";
import { checkAtEachWidth, follow, openPage } from "./support/browser.js";
import { join } from "./support/player.js";
import { Api, startHosts, until } from "./support/server.js";

const OTHER_MATCHES = 5000;

// Archiving them takes tens of thousands of syncs, which would be most of the test on a disk.
process.env.TMPDIR = "/dev/shm";

type Created = { status: { id: string }; passes: Pass[] };

/** Creates matches that end at once, for want of players, and waits until all are archived. */
async function archiveOthers({ url, key, ca }: Api, first: number): Promise<void> {
  const [agent, end] = [new Agent({ keepAlive: true }), first + OTHER_MATCHES / 2];
  const api = new Api(url, key, ca, agent);
  const rest = { spec: { start_timeout_s: 0 }, policy: { end_on_no_show: true } };
  const work = async () => {
    for (let n; (n = first++) < end;) {
      await api.json("/v1/matches", {
        label: `Ladder ${n}`,
        players: [`p${n}`, `q${n % 97}`],
        ...rest,
      });
    }
  };
  await Promise.all(Array.from({ length: 16 }, work));
  const groups = async () => (await api.json<Cluster>("/v1/cluster")).groups;
  await until("all are archived", async () => (await groups()).every((it) => it.rooms === 0));
  agent.destroy();
}

test("a complaint leads from a player's id to its cause, among 5,000 archived matches", async (t) => {
  const hosts = await startHosts(t, "--linger-s=1", "--admit-all");
  const { api, keyOf } = hosts[0]!;
  await archiveOthers(api, 0);

  const body = { label: "Ladder final", players: ["Rook-41", "Wren-07"] };
  const { status, passes } = await api.json<Created>("/v1/matches", body);
  const timeline = () => api.json<Timeline>(`/v1/matches/${status.id}/timeline`);
  const causes = async (seat: number) =>
    (await timeline()).seats[seat]?.stalls.map((it) => it.cause);
  const [sockets, line] = [[] as WebSocket[], { isDown: false }];
  join(t, api, passes[0]!);
  const wren = join(t, api, passes[1]!, (url) => {
    if (line.isDown) throw new Error("no network");
    return (sockets[sockets.length] = new WebSocket(url, { ca: api.ca }));
  });
  await until(
    "the other seat has a ping",
    () => wren.first >= 0 && wren.client.seatStats(0).pingMs,
  );
  await until("both have played", async () =>
    (await timeline()).seats.every((it) => it.minutes > 0),
  );

  // First the servers fail, and the console says so while it lasts.
  const page = await openPage(t, `${api.url}/console/#key=${keyOf("read-only")}`);
  for (const host of hosts.slice(1)) host.process.kill("SIGSTOP");
  await page.locator(".metric", { hasText: "Standing still" }).getByText("1 match").waitFor();
  await checkAtEachWidth(page, "overview");
  await page.goto(`${api.url}/console/#/matches/${status.id}`);
  await page.getByText("The match has stood still since").waitFor();
  await checkAtEachWidth(page, "standing");
  for (const host of hosts.slice(1)) host.process.kill("SIGCONT");
  await until("the freeze has been felt", async () => (await causes(1))?.includes("room"));
  const { turns } = (await api.match(status.id)).room;
  await until(
    "the match has gone on",
    async () => (await api.match(status.id)).room.turns > turns + 60,
  );

  // Then one player's network does.
  line.isDown = true;
  for (const socket of sockets) socket.terminate();
  await sleep(2000);
  line.isDown = false;
  await until("the outage has been felt", async () => (await causes(1))?.includes("unknown"));
  await api.json(`/v1/matches/${status.id}/end`, {});
  await archiveOthers(api, OTHER_MATCHES / 2);

  await follow(page, "Replays");
  await page.getByLabel("Search").fill("wren-07");
  await page.getByRole("link", { name: "Ladder final" }).click();
  const finding = (cause: string, words: RegExp) =>
    page.locator(".findings li", { hasText: cause }).getByText(words).waitFor();
  await finding("Servers", /The whole match froze for [\d.]+ s/);
  await finding("No fault recorded", /Wren-07 \(seat 1\) lost their connection for [\d.]+ s/);
  await page.locator("summary", { hasText: "Wren-07" }).click();
  await page
    .getByRole("cell", { name: /Waited .* no server fault recorded/ })
    .first()
    .waitFor();
  await checkAtEachWidth(page, "timeline");
});
