// WebTransport in Chromium, against real hosts.

import assert from "node:assert/strict";
import { createSocket, type RemoteInfo } from "node:dgram";
import { once } from "node:events";
import { test, type TestContext } from "node:test";
import { inputsOf, readReplay, type Pass } from "../sdk/src/index.js";
import { openPage, serveSdk } from "./support/browser.js";
import { startHosts, until } from "./support/server.js";

/** Gives a page `join`, whose WebSockets deliver nothing either way between `stall` and `flow`. */
const PAGE = `{
  window.WebTransport = class extends WebTransport {
    constructor(url, options) {
      super(url.replace(/:(\\d+)/, (_, port) => ":" + relays[port]), options);
    }
  };
  let held = null;
  const pass = (action) => (held ? held.push(action) : action());
  window.stall = () => void (held = []);
  window.flow = () => {
    const actions = held;
    held = null;
    actions.forEach(pass);
  };
  class Stalling extends WebSocket {
    send(bytes) {
      pass(() => super.send(bytes));
    }
    addEventListener(type, listener) {
      super.addEventListener(type, (event) => pass(() => listener(event)));
    }
  }
  const game = {
    begin: () => new BigUint64Array(20000).map((_, at) => BigInt(at) ** 7n),
    step: (world, turn) => void (world[0] = turn.link),
    hash: (world) => world[0] ^ world[19999],
    save: (world) => new Uint8Array(world.buffer),
    load: (state) => new BigUint64Array(state.slice().buffer),
  };
  window.join = (pass) => {
    const client = new sdk.Client(pass, { dial: (url) => new Stalling(url) });
    const step = (world, turn) => ((client.first ??= turn.number), game.step(world, turn));
    const runner = new sdk.Runner(client, { ...game, step });
    setInterval(() => runner.advance(), 10);
    return client;
  };
  null;
}`;

/** Starts a match with one player in a page, whose UDP packets are dropped when `drops` says so. */
async function play(t: TestContext, drops: () => boolean) {
  const hosts = await startHosts(t);
  const spec = { seats: 1, snapshot_every_turns: 30 };
  const { passes } = await hosts[0]!.api.json<{ passes: Pass[] }>("/v1/matches", { spec });
  const relays: Record<string, number> = {};
  for (const { websocket } of passes[0]!.edges) {
    const port = Number(new URL(websocket!).port);
    relays[port] = await relay(t, port, drops);
  }
  const page = await openPage(t, "about:blank");
  await serveSdk(page);
  await page.evaluate(`window.relays = ${JSON.stringify(relays)}; ${PAGE}`);
  await page.evaluate(`void (window.player = join(${JSON.stringify(passes[0])}))`);
  const wait = (condition: string) => until(condition, () => page.evaluate(condition));
  const playOn = async (who: string, turns: number) =>
    wait(`${who}.playedTurns > ${await page.evaluate(`${who}.head + ${turns}`)}`);
  const sent: number[] = [];
  const send = async (...lengths: number[]) => {
    sent.push(...lengths);
    await page.evaluate(
      `[${lengths}].forEach((len) => player.send(new Uint8Array(len).fill(len)))`,
    );
    await wait("player.stats().inputsWaiting === 0");
  };
  const id = passes[0]!.match_id;
  /** Ends the match, and checks that it has each input once. */
  const finish = async (api = hosts[0]!.api) => {
    await page.evaluate("player.finish()");
    await wait("player.isOver");
    const replay = readReplay(await api.bytes(`/v1/matches/${id}/replay?codec=plain`));
    assert.deepEqual(
      replay.turns.flatMap(inputsOf).map(({ payload }) => [...payload]),
      sent.map((len) => [...new Uint8Array(len).fill(len)]),
    );
  };
  return { hosts, id, page, wait, playOn, send, finish };
}

/** Passes UDP packets to and from a port of this machine, each after 20 ms. Returns its own port. */
async function relay(t: TestContext, port: number, drops: () => boolean): Promise<number> {
  const near = createSocket("udp4").bind(0, "127.0.0.1");
  const far = new Map<number, typeof near>();
  let isOpen = true;
  const carry = (from: typeof near, packet: Buffer, to: number) =>
    drops() || setTimeout(() => isOpen && from.send(packet, to, "127.0.0.1"), 20);
  near.on("message", (packet, { port: caller }: RemoteInfo) => {
    if (!far.has(caller))
      far.set(
        caller,
        createSocket("udp4", (answer) => carry(near, answer, caller)),
      );
    carry(far.get(caller)!, packet, port);
  });
  t.after(() => ((isOpen = false), [near, ...far.values()].forEach((socket) => socket.close())));
  await once(near, "listening");
  return near.address().port;
}

test("datagrams alone carry a match while the WebSockets stall, also after a failover", async (t) => {
  // A path that has proved clean gets no copies, so this one loses packets between the stalls.
  let [isStalled, packets] = [false, 0];
  const drops = () => !isStalled && ++packets % 10 === 0;
  const { hosts, id, page, wait, playOn, send, finish } = await play(t, drops);
  await wait("player.stats().hasWebTransport && player.stats().hasStandby");
  const edge = await page.evaluate("player.edge");
  const { api } = hosts.find(({ id }) => id !== edge)!;
  await until("there is a snapshot", async () => (await api.match(id)).room.snapshots.length);
  const view = await api.json<{ passes: Pass[] }>(`/v1/matches/${id}/passes`, { spectators: 1 });
  await page.evaluate(`void (window.spectator = join(${JSON.stringify(view.passes[0])}))`);
  await wait("spectator.first > 0 && spectator.stats().hasWebTransport");
  const playStalled = async (turns: number) => {
    isStalled = true;
    await playOn("spectator", 10);
    const reconnects = "[player, spectator].map((it) => it.stats().reconnects)";
    const before = await page.evaluate(`stall(), ${reconnects}`);
    await send(8);
    await send(1000, 999, 998);
    await Promise.all([playOn("player", turns), playOn("spectator", turns)]);
    assert.deepEqual(await page.evaluate(`flow(), ${reconnects}`), before);
    isStalled = false;
  };
  await playStalled(40);

  hosts.find(({ id }) => id === edge)!.process.kill("SIGSTOP");
  await wait(
    `[player, spectator].every((it) => it.edge !== ${edge} && it.stats().hasWebTransport)`,
  );
  await playStalled(10);
  await finish(api);
});

test("a match goes on while UDP is blocked, comes back lossy and is blocked again", async (t) => {
  let [dropsOneIn, packets] = [1, 0];
  const { page, wait, playOn, send, finish } = await play(t, () => ++packets % dropsOneIn === 0);
  await playOn("player", 5);
  await send(1, 2);
  await until("the browser has tried UDP", () => packets);
  assert.equal(await page.evaluate("player.stats().hasWebTransport"), false);
  dropsOneIn = 5;
  await wait("player.stats().hasWebTransport");
  for (let len = 10; len < 200; len += 20) await send(len, len + 1);
  dropsOneIn = 1;
  await send(3, 4);
  await playOn("player", 10);
  await finish();
});
