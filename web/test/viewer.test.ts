// A viewer of a broadcast, against a cache that does only what a test tells it.

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { setImmediate as settle } from "node:timers/promises";
import { blake3 } from "@noble/hashes/blake3.js";
import { concatBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { Client, Runner, type Notice } from "../sdk/src/index.js";
import { claimOf, pack } from "./support/packing.js";
import { Writer } from "./support/postcard.js";
import { linkOf, writeSpec } from "./support/replays.js";
import { MATCH_ID, counting, items, Log, SPEC } from "./support/script.js";

const [LIVE, ENDED, CUT_OFF] = [0, 1, 2];
/** The status of a response that never comes. */
const SILENCE = 0;
const PASS = { match_id: MATCH_ID, seat: null, ticket: "T", edges: [], caches: ["one", "two"] };

const range = (from: number, until: number) => [...Array(until - from).keys()].map((n) => from + n);
const checksum = (name: string, bytes: Uint8Array) =>
  blake3(concatBytes(utf8ToBytes(`${MATCH_ID}/${name}`), bytes), { dkLen: 8 });
const sealed = (name: string, bytes: Uint8Array) => concatBytes(bytes, checksum(name, bytes));

/** A match whose head names so many `turns`. A fault is a status, or a body in place of the right one. */
function viewing(t: TestContext, turns: number, { length = 1000, caches = PASS.caches } = {}) {
  let now = 0;
  t.mock.method(performance, "now", () => now);
  t.mock.timers.enable({ apis: ["setInterval"] });
  const log = new Log();
  for (const turn of range(0, length)) log.add(...(turn === length - 1 ? [items.ended] : []));
  const cache = {
    ...{ turns, stage: LIVE, withdrawn: [] as number[] | null, offered: 0 },
    fault: (_url: string): number | Uint8Array | null => null,
  };
  const contents = (name: string) => {
    const [[kind, first, count], to] = [name.split(/[-.]/), new Writer()];
    const state = counting.save({ turns: BigInt(cache.offered + 1) });
    if (kind === "snapshot") return pack(state);
    if (kind === "spec") writeSpec(to, SPEC);
    if (kind === "turns") log.turns.slice(+first!, +first! + +count!).forEach((it) => to.bytes(it));
    if (kind === "head") {
      to.u32(cache.turns).u8(cache.stage).bool(!!cache.withdrawn);
      cache.withdrawn?.reduce((to, turn) => to.u32(turn), to.u32(cache.withdrawn.length));
    }
    if (kind === "offer" && to.bool(cache.offered > 0) && cache.offered > 0) {
      const { turn, hash, digest, len } = claimOf(cache.offered, BigInt(cache.offered + 1), state);
      to.u32(turn).hash(hash).fixed(digest).u32(len).hash(linkOf(log.turns[turn]!));
      to.u32(pack(state).length).fixed(digest);
    }
    return to.finish();
  };
  const fetch = async (url: string) => {
    const name = url.split("/").at(-1)!;
    const answer = cache.fault(url) ?? sealed(name, contents(name));
    if (answer === SILENCE) return new Promise<Response>(() => {});
    return typeof answer === "number"
      ? new Response("", { status: answer })
      : new Response(answer.slice());
  };
  const [client, played, times] = [
    new Client({ ...PASS, caches }, { fetch }),
    [] as number[],
    [] as number[],
  ];
  const runner = new Runner(client, {
    ...counting,
    step(world, turn) {
      assert.deepEqual(turn.bytes, log.turns[Number(world.turns++)]);
      played.push(turn.number);
      times.push(now);
    },
  });
  /** Returns the notices of that time. */
  const run = async (seconds: number) => {
    for (const until = now + 1000 * seconds; now < until; runner.advance()) {
      now += 20;
      t.mock.timers.tick(20);
      await settle();
    }
    const notices: Notice[] = [];
    for (let notice; (notice = client.nextNotice());) notices.push(notice);
    return notices.map((notice) => (notice.kind === "failed" ? notice.failure.why : notice.kind));
  };
  /** Lets the match go on. */
  const play = async (seconds: number) => {
    for (; seconds > 0; seconds--) {
      cache.turns += 10;
      await run(1);
    }
  };
  const wasEvenFrom = (turn: number) =>
    times.length > turn &&
    range(turn + 1, times.length).every((it) => times[it]! - times[it - 1]! === 100);
  return { client, cache, contents, played, times, run, play, wasEvenFrom };
}

test("a viewer plays evenly, though the head is stale and moves in steps", async (t) => {
  const { cache, played, times, run } = viewing(t, 0);
  for (let visible = 600; visible < 1000; visible += 20) {
    cache.turns = visible - (visible % 16);
    await run(2);
  }
  [cache.turns, cache.stage] = [1000, ENDED];
  assert.deepEqual(await run(10), ["ended"]);
  assert.deepEqual(played, range(0, 1000));
  assert.ok(range(600, 1000).every((turn) => times[turn]! - times[turn - 1]! === 100));
});

test("a viewer plays no turn of a wrong chunk, and fetches its halves", async (t) => {
  const { cache, contents, played, run } = viewing(t, 64);
  const faults: Record<string, Uint8Array> = {
    "turns-0-64.bin": sealed("turns-0-64.bin", new Uint8Array()),
    "turns-0-32.bin": sealed("turns-0-32.bin", contents("turns-0-32.bin")).subarray(0, 100),
    "turns-0-16.bin": sealed("turns-16-16.bin", contents("turns-16-16.bin")),
    "turns-0-8.bin": sealed(
      "turns-0-8.bin",
      concatBytes(...["turns-4-4", "turns-0-4"].map(contents)),
    ),
    "turns-0-4.bin": sealed("turns-0-4.bin", contents("turns-0-4").fill(0, -1)),
  };
  cache.fault = (url) => faults[url.split("/").at(-1)!] ?? null;
  await run(15);
  assert.deepEqual(played, range(0, 64));
});

test("a viewer gives up a withdrawn snapshot, and any other once it has missed the end", async (t) => {
  const { cache, played, run } = viewing(t, 128);
  cache.offered = 99;
  await run(10);
  assert.deepEqual(played.splice(0), range(100, 128));
  [cache.turns, cache.withdrawn] = [256, [99]];
  assert.ok((await run(5)).includes("snapshot_rejected") && played.length === 0);
  cache.offered = 199;
  await run(15);
  assert.deepEqual(played.splice(0), range(200, 256));
  [cache.turns, cache.stage, cache.withdrawn] = [1000, ENDED, null];
  await run(3);
  assert.deepEqual(played, range(0, 1000));
});

test("a viewer moves to the next cache, renews its pass, and is told of a cut-off", async (t) => {
  const { client, cache, played, run } = viewing(t, 64);
  cache.fault = (url) => (url.startsWith("one/") ? 502 : null);
  assert.deepEqual(await run(10), ["connected", "caught_up"]);
  cache.fault = (url) => (url.includes("/T/") ? 401 : null);
  assert.deepEqual(await run(10), ["interrupted", "expired_ticket"]);
  [cache.turns, cache.stage] = [75, CUT_OFF];
  client.renew({ ...PASS, ticket: "U" });
  assert.deepEqual(await run(10), ["connected", "cut_off"]);
  assert.deepEqual(played, range(0, 75));
});

test("a viewer that has turns which its ended match has lost is told of the split", async (t) => {
  const { cache, run } = viewing(t, 128);
  await run(10);
  [cache.turns, cache.stage] = [86, ENDED];
  assert.deepEqual(await run(2), ["broken_chain"]);
});

test("a viewer leaves a cache whose head is stuck, but stays through a pause", async (t) => {
  const { cache, contents, played, run, play, wasEvenFrom } = viewing(t, 64, { length: 2000 });
  assert.deepEqual(await run(22), ["connected", "caught_up"]);
  const asked: string[] = [];
  cache.fault = (url) => (asked.push(url), null);
  await play(3);
  assert.match(asked.at(-1)!, /^one/);
  const stuck = sealed("head.bin", contents("head.bin"));
  cache.fault = (url) => (/^one.*head/.test(url) ? stuck : null);
  await play(20);
  assert.ok(cache.turns - played.at(-1)! < 70, "it has fallen behind");
  await play(130);
  assert.ok(wasEvenFrom(300), "its pace was uneven");
});

test("a first cache that hangs costs one freeze, and is used again once it works", async (t) => {
  const { client, cache, run, play, wasEvenFrom } = viewing(t, 64, { length: 2000 });
  cache.fault = (url) => (url.startsWith("one/") ? SILENCE : null);
  await play(30);
  client.renew({ ...PASS, ticket: "U" });
  await play(130);
  assert.ok(wasEvenFrom(300), "its pace was uneven");
  const asked: string[] = [];
  cache.fault = (url) => (asked.push(url), null);
  await run(120);
  await play(3);
  assert.match(asked.at(-1)!, /^one/);
});

test("a refusal is final only once every cache has given it", async (t) => {
  const { cache, played, run } = viewing(t, 64, { caches: ["one", "two", "three"] });
  await run(2);
  cache.turns = 80;
  cache.fault = (url) => (url.startsWith("three/") ? null : 403);
  await run(15);
  assert.deepEqual(played, range(0, 80));
  cache.fault = () => 403;
  assert.deepEqual(await run(15), ["interrupted", "bad_ticket"]);
});

test("a viewer catches up after its snapshot is withdrawn", async (t) => {
  const { cache, played, play } = viewing(t, 200);
  cache.offered = 99;
  await play(20);
  [cache.offered, cache.withdrawn] = [319, [99]];
  await play(5);
  assert.ok(cache.turns - played.at(-1)! < 70, "it has fallen behind");
});

test("the last turns of a match that ends in a pause are not rushed", async (t) => {
  const { cache, run, wasEvenFrom } = viewing(t, 950);
  await run(15);
  [cache.turns, cache.stage] = [1000, ENDED];
  assert.deepEqual(await run(10), ["ended"]);
  assert.ok(wasEvenFrom(950), "its pace was uneven");
});
