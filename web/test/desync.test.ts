// A bug is planted in one player's game, and an official follows it to the part that it spoilt.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import type { DivergenceReport } from "../console/src/wire.js";
import { referenceGame } from "../game/game.js";
import type { World } from "../game/world.js";
import { adjudicate, readReplay, type Game, type Pass } from "../sdk/src/index.js";
import { openPage } from "./support/browser.js";
import { join } from "./support/player.js";
import { startHosts, until } from "./support/server.js";

const GOLD = "<img src=x onerror=alert(1)>金貨";

const sound: Game<World> = {
  ...referenceGame,
  parts: (world) =>
    [...referenceGame.parts!(world)].map(([name, hash]) => [
      name === "players" ? GOLD : name,
      hash,
    ]),
};

/** The game, with a bug that gives one player some gold at this turn. */
function buggy(at: number): Game<World> {
  return {
    ...sound,
    step(world, turn) {
      sound.step(world, turn);
      if (turn.number === at) world.players[0]!.gold += 5;
    },
  };
}

test("an official follows a desync to the part that differed, and its player plays on", async (t) => {
  const [host] = await startHosts(t);
  const { api } = host!;
  const body = { label: "Final", spec: { seats: 3, turn_hz: 30 }, players: ["ann", "bob", "cat"] };
  const { passes } = await api.json<{ passes: Pass[] }>("/v1/matches", body);
  const id = passes[0]!.match_id;
  const players = passes.map((pass, seat) =>
    join(t, api, pass, undefined, seat === 1 ? buggy(43) : sound),
  );
  const page = await openPage(t, `${api.url}/#key=${host!.keyOf("matchmaker")}`);
  for (const name of ["Matches", "Final", "Compare the sides of turn 50"]) {
    await page.getByRole("link", { name }).first().click();
  }
  await page.getByText(`The first part that differs is ${GOLD}`).waitFor();
  await page.getByText("1 of 4 differ").waitFor();
  const gold: number[] = [];
  for (const side of ["Seats 0, 2", "Seat 1"]) {
    const card = page.locator(".sides .card", { hasText: side });
    const [file] = await Promise.all([
      page.waitForEvent("download"),
      card.getByRole("button").click(),
    ]);
    gold.push(sound.load(readFileSync(await file.path())).players[0]!.gold);
  }
  assert.equal(gold[1]! - gold[0]!, 5);
  for (const width of [1280, 390]) {
    await page.setViewportSize({ width, height: 800 });
    const main = await page.locator("main").evaluate((it) => it.scrollWidth);
    assert.ok(main <= width, `${main} px do not fit in ${width}`);
    if (process.env.SHOT)
      await page.screenshot({ path: `${process.env.SHOT}-${width}.png`, fullPage: true });
  }

  const news = () =>
    players[1]!.notices.map((it) => it.kind).filter((it) => /sync|caught/.test(it));
  await until("bob has reloaded", () => news().length >= 4);
  assert.deepEqual(news(), ["caught_up", "out_of_sync", "resyncing", "caught_up"]);
  await api.json(`/v1/matches/${id}/end`, {});
  await until("every game has played the last turn", () => players.every((it) => it.client.isOver));
  const { room, result } = await api.match(id);
  assert.deepEqual(
    room.final_hashes.map(([, hash]) => hash),
    Array(3).fill(players[0]!.hash),
  );
  // If this process stalls for 12 turns, the room flags two reports' tie before it has the third.
  const flags = room.divergences.map((it) => `${it.hashes.length} hashes of turn ${it.turn}`);
  assert.match(flags.join(), /^(2 hashes of turn 50,)?3 hashes of turn 50$/);
  assert.equal(result!.agreement, "disagreed");
  const replay = readReplay(await api.bytes(`/v1/matches/${id}/replay?version=2&codec=plain`));
  const { dishonest, recovered } = adjudicate(sound, replay, () => null);
  assert.deepEqual([dishonest, recovered], [[1], [1]]);

  await page.goto(`${api.url}/#key=${host!.keyOf("read-only")}`);
  await page.goto(`${api.url}/#/matches/${id}/divergences/50`);
  await page.getByText("For officials only").waitFor();
});

test("a majority that has an honest player reload its forgery gains nothing", async (t) => {
  const { api } = (await startHosts(t))[0]!;
  const body = { spec: { seats: 3, turn_hz: 30 }, players: ["ann", "bob", "cat"] };
  const { passes } = await api.json<{ passes: Pass[] }>("/v1/matches", body);
  const id = passes[0]!.match_id;
  const players = passes.map((pass, seat) =>
    join(t, api, pass, undefined, seat === 1 ? sound : buggy(23)),
  );
  const caughtUp = () => players[1]!.notices.filter((it) => it.kind === "caught_up").length;
  await until("bob has reloaded", () => caughtUp() === 2);
  for (const { client } of players) client.finishWith(new TextEncoder().encode("ann is richest"));
  const agreement = await until("it ends", async () => (await api.match(id)).result!.agreement);
  const replay = readReplay(await api.bytes(`/v1/matches/${id}/replay?version=2&codec=plain`));
  assert.deepEqual(
    [agreement, adjudicate(sound, replay, () => null).forfeits],
    ["disagreed", [0, 2]],
  );
  const report = await api.json<DivergenceReport>(`/v1/matches/${id}/divergences/30`);
  assert.equal(report.first_differing_part, GOLD);
});
