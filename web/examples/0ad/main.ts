// Runs the demonstration: a cluster, two players, a killed leader, a late spectator and the checks.

import { chmodSync, copyFileSync, mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { parseArgs } from "node:util";
import { Client, formatHash, type Pass } from "ironfield";
import { startDev } from "../../test/support/server.js";
import { chooseCommand } from "./bot.js";
import { Engine } from "./engine.js";
import { perform, send } from "./lockstep.js";

const { values: flags } = parseArgs({
  options: {
    turns: { type: "string", default: "1200" },
    "save-replay": { type: "string" },
    tamper: { type: "boolean", default: false },
  },
});
const TURNS = Number(flags.turns);
if (!Number.isInteger(TURNS) || TURNS < 30) throw new Error("--turns must be 30 or more");

/** What one engine saw of the match. */
interface Outcome {
  name: string;
  engine: Engine;
  client: Client;
  sent: number;
  saved: number;
}

const cleanUps: (() => unknown)[] = [];
const folder = mkdtempSync(join(tmpdir(), "ironfield-0ad-"));
chmodSync(folder, 0o755);
process.once("SIGINT", () => cleanUp().finally(() => process.exit(130)));
try {
  process.exitCode = (await demonstrate()) ? 0 : 1;
} finally {
  await cleanUp();
}

async function cleanUp(): Promise<void> {
  for (const undo of cleanUps.splice(0).reverse()) await undo();
  rmSync(folder, { recursive: true, force: true });
}

/** Returns whether every check passed. */
async function demonstrate(): Promise<boolean> {
  const { api } = await startDev({ after: (undo) => cleanUps.push(undo) }, "--no-bots");
  const settings = JSON.parse(readFileSync(new URL("settings.json", import.meta.url), "utf8"));
  // The engine's turn is 200 ms long, so five turns a second is the game's normal speed.
  const spec = { seats: 2, turn_hz: 5, hash_every_turns: 1, snapshot_every_turns: 0 };
  const { passes } = await api.json<{ passes: Pass[] }>("/v1/matches", {
    spec: { ...spec, setup: JSON.stringify(settings) },
  });
  const id = passes[0]!.match_id;
  console.log(`Playing ${TURNS} turns of 0 A.D., which takes about ${TURNS / spec.turn_hz} s.`);

  const killLeaderThenWatch = async () => {
    const waitForTurn = async (turn: number) => {
      while ((await api.match(id)).room.turns < turn) await sleep(200);
    };
    await waitForTurn(TURNS / 3);
    const { leader, room } = await api.match(id);
    await api.json(`/dev/hosts/${leader}/kill`, {});
    console.log(`Turn ${room.turns}: killed the match's leader, host ${leader}, with SIGKILL.`);
    await waitForTurn(TURNS / 2);
    const late = await api.json<{ passes: Pass[] }>(`/v1/matches/${id}/passes`, { spectators: 1 });
    return play("spectator", late.passes[0]!);
  };
  const players = passes.map((pass) => play(`seat ${pass.seat}`, pass));
  const outcomes = await Promise.all([...players, killLeaderThenWatch()]);
  if (flags["save-replay"]) copyFileSync(outcomes[0]!.engine.replayPath, flags["save-replay"]);
  return check(outcomes, (await api.match(id)).room.divergences.length);
}

/** Plays or watches the match in an engine of its own, until the match ends. */
async function play(name: string, pass: Pass): Promise<Outcome> {
  const engine = await Engine.start(join(folder, name.replace(" ", "-")));
  const client = new Client(pass, { fromSeed: true });
  cleanUps.push(() => (client.close(), engine.stop()));
  const outcome = { name, engine, client, sent: 0, saved: 0 };
  const log = (text: string) => console.log(`Turn ${client.head}: ${name} ${text}.`);

  /** Does what a player does after a turn: give an order, or finish. */
  const act = async (turn: number) => {
    if (flags.tamper && pass.seat === 1 && turn === TURNS - 5) await engine.step([]);
    if (turn >= TURNS) return client.finish();
    const command = chooseCommand(engine.state, pass.seat! + 1);
    if (!command) return;
    send(client, command);
    outcome.sent += 1;
  };

  while (!client.isOver) {
    const request = client.nextRequest();
    await (request ? perform(request, client, engine) : sleep(5));
    if (request?.kind === "play" && client.canSend) await act(request.turn.number);
    for (let notice; (notice = client.nextNotice());) {
      if (notice.kind === "failed") throw notice.failure;
      if (notice.kind === "input_saved") outcome.saved += 1;
      if (notice.kind === "connected") log(`connected to host ${notice.node}`);
      if (notice.kind === "caught_up" && pass.seat === null) log("caught up from the first turn");
      if (notice.kind === "out_of_sync") log("is out of sync");
    }
  }
  await engine.stop();
  return outcome;
}

async function check(outcomes: Outcome[], divergences: number): Promise<boolean> {
  console.log("The match is over. Each engine now plays back the replay that it wrote itself.");
  const rows = await Promise.all(
    outcomes.map(async ({ name, engine, client, sent, saved }) => ({
      engine: name,
      turns: client.playedTurns,
      sent,
      saved,
      finalHash: formatHash(client.finalHash!),
      replayHash: await engine.replayHash(),
    })),
  );
  console.table(rows);
  const allEqual = (values: string[]) => new Set(values).size === 1;
  const checks = {
    "every command that was sent was saved": rows.every(({ sent, saved }) => sent === saved),
    "the server saw no divergence in any turn": divergences === 0,
    "the final hashes agree": allEqual(rows.map(({ finalHash }) => finalHash)),
    "0 A.D.'s own replay hashes agree": allEqual(rows.map(({ replayHash }) => replayHash)),
  };
  for (const [what, holds] of Object.entries(checks))
    console.log(holds ? "ok    " : "FAILED", what);
  return Object.values(checks).every(Boolean);
}
