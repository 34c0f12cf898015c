// A seat that changes hands, the backend's input and signals, on a real cluster.

import assert from "node:assert/strict";
import { test } from "node:test";
import { referenceGame } from "../game/game.js";
import { adjudicate, readReplay, type Pass } from "../sdk/src/index.js";
import { join } from "./support/player.js";
import { startDev, until } from "./support/server.js";

test("a newcomer takes a quitter's seat, plays and signals, and only the quitter forfeits", async (t) => {
  const { api } = await startDev(t);
  const { passes } = await api.json<{ passes: Pass[] }>("/v1/matches", { players: ["ann", "bob"] });
  const path = `/v1/matches/${passes[0]!.match_id}`;
  const [ann, bob] = [join(t, api, passes[0]!), join(t, api, passes[1]!)];
  await until("it starts", () => bob.first === 0);
  bob.client.leave();
  await until("bob has left", () => bob.client.isOver);
  const body = { player: "cat", data: "07" };
  const { pass, turn } = await api.json<{ pass: Pass; turn: number }>(
    `${path}/seats/1/assign`,
    body,
  );
  const cat = join(t, api, pass);
  await until("cat has caught up", () => cat.notices.some((it) => it.kind === "caught_up"));
  cat.client.send(Uint8Array.of(0));
  await until("cat plays", () => cat.notices.some((it) => it.kind === "input_saved"));

  const payload = Uint8Array.of(1, 2);
  cat.client.signal([0], payload);
  assert.deepEqual(await until("ann has it", () => ann.client.nextSignal()), { from: 1, payload });
  assert.throws(() => cat.client.signal([0], new Uint8Array(257)), { why: "too_large" });
  assert.throws(() => cat.client.signal([250], payload), { why: "bad_seat" });
  const flood = () => Array.from({ length: 1000 }, () => cat.client.signal([0], payload));
  assert.throws(flood, { why: "too_often" });

  await api.json(`${path}/end`, {});
  const replay = readReplay(
    new Uint8Array(await api.bytes(`${path}/replay?version=2&codec=plain`)),
  );
  const assigned = replay.turns[turn]!.items.find((it) => it.kind === "assigned");
  assert.deepEqual(assigned, { kind: "assigned", seat: 1, data: Uint8Array.of(7) });
  const { forfeits, formerOccupants } = adjudicate(referenceGame, replay, () => null);
  const quitter = { seat: 1, player: "bob", dishonest: false, forfeits: true };
  assert.deepEqual([forfeits, formerOccupants], [[], [quitter]]);
});
