// Local matches and the imitated network, through the TypeScript interface. The Rust SDK's tests have their rules.

import assert from "node:assert/strict";
import { test } from "node:test";
import { checkDeterminism, inputsOf, readReplay, Runner, type Game } from "../sdk/src/index.js";
import { LocalClient } from "../sdk/src/local.js";
import { until } from "./support/server.js";

/** Its world is the first byte of each input so far. */
const hearing: Game<number[]> = {
  begin: () => [],
  step: (world, turn) => void world.push(...inputsOf(turn).map((it) => it.payload[0]!)),
  hash: (world) => BigInt(world.length),
  save: (world) => Uint8Array.from(world),
  load: (state) => [...state],
};

test("two clients with no server play a match, one of them far away, and get its replay", async (t) => {
  const near = LocalClient.start({ turnHz: 50, seed: 7n });
  const clients = [near, near.join(1)] as const;
  t.after(() => clients.forEach((it) => it.close()));
  clients[1].imitate({ roundTripMs: 80, jitterMs: 10, lossPercent: 2 });
  const runners = clients.map((it) => new Runner(it, hearing));
  const playUntil = (what: string, holds: () => boolean) =>
    until(what, () => (runners.forEach((it) => it.advance()), holds()));

  await playUntil("both play", () => clients.every((it) => it.playedTurns > 0));
  assert.ok(clients[1].stats().roundTripMs >= 80);
  clients.forEach((it, seat) => it.send(Uint8Array.of(seat)));
  await playUntil("both hear both", () => runners.every((it) => it.world?.length === 2));
  clients.forEach((it) => it.finishWith(Uint8Array.of(1)));
  await playUntil("both have ended", () => clients.every((it) => it.isOver));

  const replay = readReplay(near.replay());
  assert.deepEqual([replay.spec.seed, replay.result?.agreement], [7n, "agreed"]);
  assert.equal(checkDeterminism(hearing, replay.spec, replay.turns), 2n);
  assert.deepEqual([clients[0].finalHash, clients[1].finalHash], [2n, 2n]);
});

test("bad settings, seats and conditions are refused", (t) => {
  assert.throws(() => LocalClient.start({ turnHz: 0 }), /`turn_hz` is 0/);
  const client = LocalClient.start({ seats: 1 });
  t.after(() => client.close());
  for (const seat of [0, 1, 256, -1]) assert.throws(() => client.join(seat), /no free seat/);
  for (const bad of [{ roundTripMs: -1 }, { jitterMs: NaN }, { lossPercent: 101 }])
    assert.throws(() => client.imitate(bad), RangeError);
});

test("an outvoted game is promised no reload, and the match ends once its clients have gone", async (t) => {
  const first = LocalClient.start({ seats: 3, turnHz: 50 });
  const clients = [first, first.join(1), first.join(2)];
  t.after(() => clients.forEach((it) => it.close()));
  const runners = clients.map(
    (it, seat) => new Runner(it, { ...hearing, hash: () => BigInt(seat >> 1) }),
  );
  const notices: string[] = [];
  const playUntil = (what: string, holds: () => boolean) =>
    until(what, () => {
      runners.forEach((it) => it.advance());
      for (let notice; (notice = clients[2]!.nextNotice());) notices.push(notice.kind);
      return holds();
    });
  await playUntil("the last is told", () => notices.includes("out_of_sync"));
  assert.ok(!notices.includes("resyncing"));
  first.leave();
  await playUntil("the first has left", () => first.isOver);
  clients.slice(1).forEach((it) => it.close());
  assert.ok(readReplay(first.replay()).result);
});
