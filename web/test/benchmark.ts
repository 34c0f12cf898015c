// Times the SDK's own work, with no network and a game that does nothing. Each figure includes the compiler's warm-up.
//
//   npx tsx test/benchmark.ts [another build's sdk/dist/index.js]

import { resolve } from "node:path";
import { mock } from "node:test";
import type * as Sdk from "../sdk/src/index.js";
import { scramble } from "../game/mix.js";
import { Writer } from "./support/postcard.js";
import { chained, replayFile, writeSpec } from "./support/replays.js";

const MATCH = { match_id: "ab".repeat(16), ticket: "T", edges: [{ node: 1, websocket: "a" }] };
const GAME = { begin: () => 0, step() {}, hash: () => 0n, save: () => STATE, load: () => 0 };
const STATE = Uint8Array.from({ length: 4 << 20 }, (_, at) => scramble(at >> 3));
const RESULT = Uint8Array.of(0, 0, 0, 0, 0);

const results: Record<string, number> = {};
async function time<T>(name: string, work: () => T | Promise<T>): Promise<T> {
  const began = process.hrtime.bigint();
  const outcome = await work();
  results[name] = Math.round(Number(process.hrtime.bigint() - began) / 1e5) / 10;
  return outcome;
}

/** A match in which each seat but 0 gives a command of 4 to 40 bytes in one turn of four. */
function match(seats: number, length: number): Uint8Array[] {
  const all = Array.from({ length }, (_, turn) => {
    const to = new Writer();
    for (let seat = 1; seat < seats; seat++) {
      const draw = scramble(turn * seats + seat) >>> 0;
      const payload = STATE.subarray(0, 4 + ((draw >>> 8) % 37));
      if (draw % 4 === 0) to.u8(0).u8(seat).u32(turn).bytes(payload);
    }
    return to.finish();
  });
  return chained({ seats }, [...all, Uint8Array.of(1, 10, 1), Uint8Array.of(1, 11, 0)]);
}

const framed = (body: Writer): ArrayBuffer =>
  new Writer().bytes(body.finish()).finish().slice().buffer;

let now = 0;
performance.now = () => now;
mock.timers.enable({ apis: ["setInterval"] });

function join(sdk: typeof Sdk, seats: number, head: number) {
  const listeners: Record<string, (event: { data?: ArrayBuffer }) => void> = {};
  const addEventListener = (type: string, listener: () => void) => (listeners[type] = listener);
  const dial = () => ({ addEventListener, send() {}, close() {} }) as never;
  const client = new sdk.Client({ ...MATCH, seat: 0 }, { dial, standby: false });
  const receive = (data: ArrayBuffer): void => listeners.message!({ data });
  listeners.open!({});
  receive(framed(writeSpec(new Writer().u32(1), { seats }).u8(1).u8(0).u32(head).u32(1).u32(400)));
  return { client, receive, runner: new sdk.Runner(client, GAME) };
}

const sdk: typeof Sdk = await import(resolve(process.argv[2] ?? "sdk/dist/index.js"));
(await time("first client", () => join(sdk, 2, 0))).client.close();

for (const [seats, length] of [
  [8, 36_000],
  [160, 6000],
] as const) {
  const [turns, size] = [match(seats, length), `${seats} seats, ${length} turns`];
  const messages = turns.map((turn) => framed(new Writer().u32(0).bytes(turn)));
  const [live, file] = [join(sdk, seats, 0), replayFile({ seats }, turns, RESULT)];
  await time(`live at 60 frames a second, ${size}`, () => {
    for (const message of messages) {
      live.receive(message);
      for (let frame = 0; frame < 6; frame++) {
        live.runner.advance();
        while (live.client.nextNotice());
        now += 100 / 6;
      }
      mock.timers.tick(100);
    }
  });
  const late = join(sdk, seats, length);
  await time(`catching up, ${size}`, () => {
    for (const message of messages) (late.receive(message), late.runner.advance());
    for (now += 1000; !late.client.isOver;) late.runner.advance();
  });
  for (const { client } of [live, late]) {
    if (client.playedTurns < length) throw new Error(`it played ${client.playedTurns} turns`);
    client.close();
  }
  const replay = await time(`readReplay, ${size}`, () => sdk.readReplay(file));
  await time(`adjudicate, ${size}`, () => sdk.adjudicate(GAME, replay, () => null));
}

const { client } = join(sdk, 2, 0);
await time("1,000 inputs", () => {
  for (let count = 0; count < 1000; count++) client.send(STATE.subarray(0, 20));
});
await time("saving 1 MiB, 10 times", () => {
  for (let turn = 0; turn < 10; turn++) client.save(turn, 0n, STATE.subarray(0, 1 << 20));
});
client.close();
for (const [name, ms] of Object.entries(results)) console.log(`${ms} ms\t${name}`);
