// The SDK in Node, over wss, against real hosts.

import assert from "node:assert/strict";
import { test } from "node:test";
import { referenceGame } from "../game/game.js";
import { checkDeterminism, formatHash, hasEvent, inputsOf } from "../sdk/src/index.js";
import { adjudicate, readReplay, type Pass } from "../sdk/src/index.js";
import { join } from "./support/player.js";
import { startHosts, until } from "./support/server.js";

test("players live through a frozen leader, and a latecomer joins from their snapshot", async (t) => {
  const hosts = await startHosts(t);
  const setup = "state_bytes=300000";
  const spec = { seats: 3, turn_hz: 30, seed: 99, setup, snapshot_every_turns: 60 };
  const { passes } = await hosts[0]!.api.json<{ passes: Pass[] }>("/v1/matches", { spec });
  const id = passes[0]!.match_id;
  const players = passes.map((pass) => join(t, hosts[0]!.api, pass));
  const played = (more: number) => {
    const goal = Math.max(...players.map(({ client }) => client.playedTurns)) + more;
    return until(`turn ${goal}`, () => players.every(({ client }) => client.playedTurns >= goal));
  };
  await played(1);
  const orders = setInterval(() => {
    for (const { client, sent } of players) {
      sent.push(client.send(Uint8Array.of(1, 7, sent.length, 128)));
    }
  }, 40);
  t.after(() => clearInterval(orders));

  await played(30);
  const { leader } = await hosts[0]!.api.match(id);
  const { api } = hosts.find((host) => host.id !== leader)!;
  const edges = players.map(({ client }) => client.edge);
  const first = passes[0]!.edges[0]!.node;
  assert.ok(edges.includes(leader), `${leader} leads, passes begin ${first}, players use ${edges}`);
  hosts.find((host) => host.id === leader)!.process.kill("SIGSTOP");
  await played(100);
  clearInterval(orders);

  await until("a snapshot has won", async () => (await api.match(id)).room.snapshots.length);
  const view = await api.json<{ passes: Pass[] }>(`/v1/matches/${id}/passes`, { spectators: 1 });
  const spectator = join(t, api, view.passes[0]!);
  await until("the spectator plays", () => spectator.first >= 0);
  assert.ok(spectator.first > 0, "it started from the seed");

  await until("all is saved", () => players.every(({ client }) => !client.stats().inputsWaiting));
  for (const { client } of players) client.finish();
  await until("the end", () => [...players, spectator].every(({ client }) => client.isOver));
  const replay = readReplay(await api.bytes(`/v1/matches/${id}/replay?codec=plain`));
  const ending = replay.turns.findIndex((turn) => hasEvent(turn, "ending"));
  const hash = formatHash(
    checkDeterminism(referenceGame, replay.spec, replay.turns.slice(0, ending + 1)),
  );
  const { room } = await api.match(id);
  assert.deepEqual(
    [room.divergences, room.final_hashes],
    [[], [0, 1, 2].map((seat) => [seat, hash])],
  );
  assert.equal(spectator.hash, hash);
  players.forEach(({ sent, notices }, seat) => {
    const logged = replay.turns.flatMap(inputsOf).filter((input) => input.seat === seat);
    assert.deepEqual(
      logged.map(({ seq }) => seq),
      sent,
    );
    assert.deepEqual(
      notices.flatMap((told) => (told.kind === "input_saved" ? [told.seq] : [])),
      sent,
    );
  });
});

test("a player whose edge freezes plays on through its standby", async (t) => {
  const hosts = await startHosts(t);
  const { api } = hosts[0]!;
  const { passes } = await api.json<{ passes: Pass[] }>("/v1/matches", { spec: { turn_hz: 30 } });
  const { leader } = await api.match(passes[0]!.match_id);
  // The player's home is a follower, so that only its edge fails. Its opponent keeps to the leader.
  const leaderLast = passes[0]!.edges.toSorted(
    (a, b) => +(a.node === leader) - +(b.node === leader),
  );
  const [home, second] = leaderLast.map(({ node }) => hosts.find(({ id }) => id === node)!);
  const { client, notices, sent } = join(t, api, { ...passes[0]!, edges: leaderLast.slice(0, 2) });
  join(t, api, { ...passes[1]!, edges: leaderLast.slice(-1) });
  await until("it has a standby", () => client.edge === home!.id && client.stats().hasStandby);
  const orders = setInterval(() => sent.push(client.send(Uint8Array.of(1, 7, 1, 128))), 40);
  t.after(() => clearInterval(orders));

  home!.process.kill("SIGSTOP");
  await until("it has moved", () => client.edge === second!.id);
  clearInterval(orders);
  await until("the standby's edge has sent turns", async () =>
    /^ironfield_edge_standby_turns_total\S* [1-9]/m.test(`${await second!.api.bytes("/metrics")}`),
  );
  await until("all is saved", () =>
    notices.some((told) => "seq" in told && told.seq === sent.at(-1)),
  );
  assert.deepEqual(
    notices.flatMap((told) => (told.kind === "input_saved" ? [told.seq] : [])),
    sent,
  );
});

test("a replay of version 2 has the result, and names the duellist who lied", async (t) => {
  const { api } = (await startHosts(t))[0]!;
  const body = { spec: { turn_hz: 30 }, players: ["ann", "bob"] };
  const { passes } = await api.json<{ passes: Pass[] }>("/v1/matches", body);
  const clients = passes.map((pass) => join(t, api, pass).client);
  await until("they play", () => clients.every((client) => client.playedTurns > 0));
  assert.throws(() => clients[0]!.finishWith(new Uint8Array(1025)), { why: "too_large" });
  clients.forEach((client, seat) => client.finishWith(Uint8Array.of(7 + seat)));
  await until("the end", () => clients.every((client) => client.isOver));

  const id = passes[0]!.match_id;
  const replay = readReplay(await api.bytes(`/v1/matches/${id}/replay?codec=plain&version=2`));
  const { agreement, endedUnixS, seats } = replay.result!;
  assert.deepEqual(
    [agreement, endedUnixS, seats.map(({ player }) => player)],
    ["disagreed", (await api.match(id)).result!.ended_unix_s, ["ann", "bob"]],
  );
  const outcome = Uint8Array.of(7);
  const ruling = adjudicate(referenceGame, replay, () => outcome);
  assert.deepEqual(ruling, {
    outcome,
    honest: [0],
    dishonest: [1],
    forfeits: [1],
    recovered: [],
    resumeFrom: null,
    formerOccupants: [],
  });
  let played = 0;
  const decidedTooLate = () => (++played > seats[0]!.turnsAtOutcome! ? outcome : null);
  assert.deepEqual(adjudicate(referenceGame, replay, decidedTooLate).dishonest, [0, 1]);
  const otherGame = { ...referenceGame, hash: () => 0n };
  assert.throws(() => adjudicate(otherGame, replay, () => outcome), { why: "matches_no_seat" });
});
