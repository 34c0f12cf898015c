// Prediction through the TypeScript interface. The Rust SDK's tests and the simulator have its rules.

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import WebSocket from "ws";
import { referenceGame } from "../game/game.js";
import { encodeOrder } from "../game/order.js";
import { Client, formatHash, inputsOf, PredictingRunner } from "../sdk/src/index.js";
import type { GuessedTurn, Pass, PredictedGame, Turn } from "../sdk/src/index.js";
import { items, scripted } from "./support/script.js";
import { startHosts, until } from "./support/server.js";

/** Its world is the first byte of each input so far. */
const hearing: PredictedGame<number[]> = {
  begin: () => [],
  step: (world, turn) => void world.push(...inputsOf(turn).map((it) => it.payload[0]!)),
  guess: (world, turn) => void world.push(...inputsOf(turn).map((it) => it.payload[0]!)),
  copy: (world) => [...world],
  hash: (world) => BigInt(world.length),
  save: (world) => Uint8Array.from(world),
  load: (state) => [...state],
};

/** A client at a round trip of 200 ms that has played for two seconds. */
function playing(t: TestContext, seat: number | null) {
  const { client, log, newest, wait } = scripted(t, seat);
  const [runner, edge] = [new PredictingRunner(client, hearing), newest().open()];
  wait(200);
  edge.welcome({ seat });
  const turn = (...parts: Uint8Array[]) => {
    wait(100);
    edge.turns(log.add(...parts));
    runner.advance();
  };
  runner.advance();
  turn(items.started);
  while (log.turns.length < 20) turn();
  return { client, runner, turn };
}

test("an input shows in the next turn that is guessed, and only the shown world has it", (t) => {
  const { client, runner, turn } = playing(t, 0);
  assert.ok(client.predictionStats().turnsAhead >= 2);
  const seq = client.send(Uint8Array.of(7));
  turn();
  assert.deepEqual([runner.shown, runner.world], [[7], []]);
  turn(items.input(1, 1, [9]));
  assert.deepEqual([runner.shown, runner.world], [[9, 7], [9]]);
  turn(items.input(0, seq, [7]));
  assert.deepEqual(
    [runner.shown, runner.world],
    [
      [9, 7],
      [9, 7],
    ],
  );
  const { inputsOnTarget, inputsMisplaced } = client.predictionStats();
  assert.equal(inputsOnTarget + inputsMisplaced, 1);
});

test("a spectator is shown the saved world", (t) => {
  const { client, runner, turn } = playing(t, null);
  turn(items.input(1, 1, [9]));
  assert.deepEqual([runner.shown, client.predictionStats().turnsAhead], [[9], 0]);
  assert.notEqual(runner.shown, runner.world);
});

// The compiler checks these.
// @ts-expect-error A guess is no saved turn.
void ((turn: GuessedTurn) => hearing.step([], turn));
// @ts-expect-error A saved turn is no guess.
void ((turn: Turn) => hearing.guess([], turn));

test("predicting players outlive their leader, and both worlds end as the server records", async (t) => {
  const hosts = await startHosts(t);
  const spec = { turn_hz: 30, setup: "state_bytes=0" };
  const { passes } = await hosts[0]!.api.json<{ passes: Pass[] }>("/v1/matches", { spec });
  const dial = (url: string) => new WebSocket(url, { ca: hosts[0]!.api.ca });
  const players = passes.map((pass) => {
    const client = new Client(pass, { dial });
    return { client, runner: new PredictingRunner(client, referenceGame) };
  });
  let frames = 0;
  const timer = setInterval(() => {
    frames++;
    for (const { client, runner } of players) {
      if (client.canSend && frames % 8 === 0) client.send(encodeOrder({ kind: "upgrade" }));
      runner.advance();
    }
  }, 16);
  t.after(() => (clearInterval(timer), players.forEach(({ client }) => client.close())));
  const landed = () => players.map(({ client }) => client.predictionStats().inputsOnTarget);
  await until("inputs land where they were shown", () => landed().every((it) => it >= 10));
  const id = passes[0]!.match_id;
  const { leader } = await hosts[0]!.api.match(id);
  hosts.find((host) => host.id === leader)!.process.kill("SIGKILL");
  const [before, { api }] = [landed(), hosts.find((host) => host.id !== leader)!];
  await until("they do again", () => landed().every((it, at) => it >= before[at]! + 10));
  await api.json(`/v1/matches/${id}/end`, {});
  await until("the end", () => players.every(({ client }) => client.isOver));
  const { room } = await api.match(id);
  assert.deepEqual(room.divergences, []);
  assert.deepEqual(
    room.final_hashes,
    players.map(({ client }, seat) => [seat, formatHash(client.finalHash!)]),
  );
  for (const { runner } of players) assert.deepEqual(runner.shown, runner.world);
});
