// The SDK, the game and the scripted edges' encoder against docs/vectors.json, which the Rust code writes.

import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { decodeWorld, encodeWorld, hashWorld } from "../game/state.js";
import { newWorld, step } from "../game/world.js";
import { formatHash, Malformed, readReplay, type Turn } from "../sdk/src/index.js";
import { encode, SPEAKS_VERSION_2, type ClientMessage } from "./support/messages.js";
import { Reader, Writer } from "./support/postcard.js";
import { chained, genesis, replayFile } from "./support/replays.js";
import { isAside, scripted } from "./support/script.js";

const snake = (name: string) => name.replace(/(?<=.)[A-Z]/g, "_$&").toLowerCase();
const camel = (name: string) => name.replace(/_(.)/g, (_, first) => first.toUpperCase());
const hash = (hex: string) => BigInt(`0x${hex}`);
const seats = (set: number | number[]) =>
  Array.isArray(set) ? set : [...Array(8).keys()].filter((seat) => set & (1 << seat));
const bytes = (value: string | number[]) =>
  typeof value === "string" ? hexToBytes(value) : Uint8Array.from(value);

/** How each field of the vectors is spelt in the SDK's types. */
const FIELDS: Record<string, (value: any) => unknown> = {
  ...{ hash, link: hash, seed: BigInt, why: snake },
  ...{
    data: bytes,
    payload: bytes,
    bytes,
    outcome: bytes,
    digest: bytes,
    present: seats,
    minority: seats,
  },
  hashes: (pairs: [number, string][]) => pairs.map(([seat, hex]) => ({ seat, hash: hash(hex) })),
};

function typed(json: any): any {
  if (Array.isArray(json)) return json.map(typed);
  if (json === null || typeof json !== "object") return json;
  const field = ([name, value]: [string, unknown]) => [camel(name), (FIELDS[name] ?? typed)(value)];
  return Object.fromEntries(Object.entries(json).map(field));
}

/** Rust's `{"Variant": body}` as `{kind: "variant", ...body}`. `names` names a lone body. */
function variant(json: any, names: Record<string, string> = {}): any {
  if (typeof json === "string") return { kind: snake(json) };
  const [[tag, body]] = Object.entries<any>(json) as [[string, any]];
  return { kind: snake(tag), ...typed(names[tag] ? { [names[tag]]: body } : body) };
}

function clientMessage(json: any): ClientMessage {
  if (json.Act) return variant(json.Act, { Vouch: "claim", WantPause: "pause" });
  if (!json.Hello) return variant(json, { Outcome: "outcome", EarlyOutcome: "outcome" });
  return { ...variant(json), start: variant(json.Hello.start, { Turn: "turn" }) };
}

function item(json: any) {
  if (!json.event) return { kind: "input", ...typed(json) };
  const event = variant(json.event);
  return "seats" in event ? { ...event, seats: seats(event.seats) } : event;
}

const vectors = JSON.parse(
  readFileSync(new URL("../../docs/vectors.json", import.meta.url), "utf8"),
);

function each(cases: any[], check: (one: any) => void): void {
  assert.ok(cases.length > 0);
  cases.forEach(check);
}

/** The SDK's reading of a turn's items, whatever the turn's number and link. */
function parseTurn(turn: Uint8Array): Turn {
  const from = new Reader(turn.subarray(0, -8));
  from.u32();
  return readReplay(replayFile({}, chained({}, [from.fixed(from.remaining)]))).turns[0]!;
}

test("the varints", () => {
  each(vectors.varints, ({ hex, value }) => {
    assert.equal(bytesToHex(new Writer().u64(BigInt(value)).finish()), hex);
    assert.equal(new Reader(bytes(hex)).u64(), BigInt(value));
    if (value >= 2 ** 32) return assert.throws(() => new Reader(bytes(hex)).u32());
    assert.equal(bytesToHex(new Writer().u32(Number(value)).finish()), hex);
    assert.equal(new Reader(bytes(hex)).u32(), Number(value));
  });
});

test("every client message encodes to its frame", () => {
  each([...vectors.client_messages, ...vectors.optional_client_messages], ({ frame, message }) => {
    assert.equal(bytesToHex(encode(clientMessage(message))), frame);
  });
});

test("every aside encodes to its frame", () => {
  each(vectors.asides, ({ frame, message }) => {
    const aside = variant(message, { Login: "first_seq", Played: "turns", Link: "link" });
    assert.equal(bytesToHex(encode(aside)), frame);
  });
});

test("a game's parts encode to their frames", (t) => {
  const { has_parts, frame, message } = vectors.parts;
  const given = message.parts.map(([name, hash]: string[]) => [name, BigInt(`0x${hash}`)]);
  const { client, newest, wait } = scripted(t);
  const edge = newest().open().welcome();
  wait(20);
  assert.ok(!edge.heardAll().includes(has_parts), "it has no parts yet");
  client.reportParts(message.turn, BigInt(`0x${message.hash}`), given);
  assert.throws(() => client.reportParts(610, 0n, [given[0], given[0]]), /same name/);
  assert.throws(() => client.reportParts(610, 0n, [["金".repeat(22), 0n]]), /64 bytes/);
  wait(20);
  edge.say(new Writer().u32(16).u32(message.turn));
  assert.deepEqual(edge.heardAll().filter(isAside), [has_parts, frame]);
});

test("every malformed frame is refused", (t) => {
  const { newest, wait } = scripted(t);
  each(vectors.malformed_server_frames, ({ frame, why }) => {
    assert.ok(newest().open().welcome().sayRaw(bytes(frame)).closed, why);
    wait(800);
  });
});

test("the turns parse, and chain from the seed", () => {
  const [spec, wanted] = [typed(vectors.chain.spec), vectors.chain.turns];
  assert.equal(formatHash(genesis(spec)), vectors.chain.genesis);
  const all = wanted.map((want: any) => bytes(want.hex));
  const { turns } = readReplay(replayFile(spec, all));
  assert.throws(() => readReplay(replayFile({ ...spec, seed: spec.seed ^ 1n }, all)), Malformed);
  each(wanted, (want) => {
    const { number, items, link } = turns[want.number]!;
    assert.deepEqual(
      [number, items, formatHash(link)],
      [want.number, want.items.map(item), want.link],
    );
  });
});

test("stalls, lag and pings have the bytes that the Rust SDK gives them", (t) => {
  const { smoothness_sent: sent, pings_received: received } = vectors.version_2;
  const stall = { kind: "stall", turn: 300, waitMs: 164_000, agoMs: 20 } as const;
  const frames = [
    encode({ kind: "want_pings" }),
    encode(stall),
    encode({ kind: "lag", turns: 200 }),
  ];
  frames.forEach((frame, at) => assert.equal(bytesToHex(frame), sent[at].frame));
  const { client, newest } = scripted(t);
  newest().open().welcome().sayRaw(bytes(received.frame));
  assert.deepEqual(client.seatStats(0), { pingMs: 180, lagMs: 300 });
});

test("signals and the backend's events have the bytes of version 2", (t) => {
  const { ping, turns, signal_sent: sent, signal_received: received } = vectors.version_2;
  assert.equal(bytesToHex(encode({ kind: "ping", token: SPEAKS_VERSION_2 })), ping.frame);
  const [{ client, newest }, { to, payload }] = [scripted(t), typed(sent.message)];
  const edge = newest().open().welcome().sayRaw(bytes(received.frame));
  client.signal(to, payload);
  assert.equal(edge.heardAll().at(-1), sent.frame);
  assert.deepEqual({ kind: "signal", ...client.nextSignal() }, variant(received.message));
  each(turns, (want) => assert.deepEqual(parseTurn(bytes(want.hex)).items, want.items.map(item)));
});

test("the events of a large match parse, in their one encoding", () => {
  each(vectors.wide_events, (want) => {
    assert.deepEqual(parseTurn(bytes(want.hex)).items, want.items.map(item));
  });
  for (const items of ["02000401", "020201000401", "02010106"]) {
    assert.throws(() => parseTurn(bytes(`00${items}${"00".repeat(8)}`)), Malformed);
  }
});

test("the snapshot unpacks to its digest", (t) => {
  const [{ digest, packed, state }, { client, newest }] = [vectors.snapshot, scripted(t)];
  const header = new Writer().u32(2).u32(0).hash(0n).fixed(bytes(digest)).u32(bytes(state).length);
  const edge = newest().open().welcome({ head: 1 });
  edge.say(header.hash(0n).u32(bytes(packed).length)).say(new Writer().u32(3).bytes(bytes(packed)));
  assert.deepEqual(client.nextRequest(), { kind: "restore", turn: 0, state: bytes(state) });
});

test("the reference game reaches the hashes and the bytes of the Rust one", () => {
  each(vectors.reference_game, (game) => {
    const world = newWorld(typed(game.spec));
    assert.equal(formatHash(hashWorld(world)), game.initial_hash);
    const hashes = [];
    for (let turn = 0; turn <= game.then_empty_turns_through; turn++) {
      step(world, turn < game.turns.length ? parseTurn(bytes(game.turns[turn])) : { items: [] });
      hashes.push(formatHash(hashWorld(world)));
    }
    for (const { turn, hash } of game.hashes) assert.equal(hashes[turn], hash, `turn ${turn}`);
    assert.equal(bytesToHex(encodeWorld(world)), game.final_state);
    assert.deepEqual(decodeWorld(bytes(game.final_state)), world);
  });
});
