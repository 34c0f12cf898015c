// The SDK and the game against docs/vectors.json, which the Rust code writes.

import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { ReportedParts } from "../sdk/src/parts.js";
import { decodeWorld, encodeWorld, hashWorld } from "../game/state.js";
import { newWorld, step } from "../game/world.js";
import { FrameSplitter } from "../sdk/src/frames.js";
import { SERVER_FRAME_MAX } from "../sdk/src/limits.js";
import {
  decode,
  encode,
  SPEAKS_VERSION_2,
  versionFor,
  type ClientMessage,
} from "../sdk/src/messages.js";
import { claimOf, unpack } from "../sdk/src/packing.js";
import { Malformed, Reader, Writer } from "../sdk/src/postcard.js";
import { follows, formatHash, genesis, parseTurn } from "../sdk/src/turn.js";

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

test("the version and the varints", () => {
  assert.deepEqual([versionFor("TICKET"), versionFor("2.TICKET")], [vectors.version, 2]);
  each(vectors.varints, ({ hex, value }) => {
    assert.equal(bytesToHex(new Writer().u64(BigInt(value)).finish()), hex);
    assert.equal(new Reader(bytes(hex)).u64(), BigInt(value));
    if (value >= 2 ** 32) return assert.throws(() => new Reader(bytes(hex)).u32(), Malformed);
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

test("a game's parts encode to their frames", () => {
  const { has_parts, frame, message } = vectors.parts;
  const given = message.parts.map(([name, hash]: string[]) => [name, BigInt(`0x${hash}`)]);
  const [parts, sent] = [new ReportedParts(), [] as string[]];
  parts.offer(() => assert.fail("it has no parts yet"));
  parts.keep(message.turn, BigInt(`0x${message.hash}`), given, 10);
  assert.throws(() => parts.keep(610, 0n, [given[0], given[0]], 10), /same name/);
  assert.throws(() => parts.keep(610, 0n, [["金".repeat(22), 0n]], 10), /64 bytes/);
  parts.offer((it) => sent.push(bytesToHex(encode(it))));
  parts.answer(message.turn, (it) => sent.push(bytesToHex(encode(it))));
  assert.deepEqual(sent, [has_parts, frame]);
});

test("every server frame decodes to its message, even a byte at a time", () => {
  const names = { Turn: "bytes", Chunk: "bytes", Welcome: "welcome", Snapshot: "header" };
  const frames = new FrameSplitter(SERVER_FRAME_MAX);
  each([...vectors.server_messages, ...vectors.optional_server_messages], ({ frame, message }) => {
    for (const byte of bytes(frame)) {
      assert.equal(frames.take(), null);
      frames.push(Uint8Array.of(byte));
    }
    assert.deepEqual(decode(frames.take()!), variant(message, names));
  });
});

test("every malformed frame is refused", () => {
  each(vectors.malformed_server_frames, ({ frame, why }) => {
    const frames = new FrameSplitter(SERVER_FRAME_MAX);
    frames.push(bytes(frame));
    assert.throws(() => decode(frames.take()!), Malformed, why);
  });
});

test("the turns parse, and chain from the seed", () => {
  let link = genesis(typed(vectors.chain.spec));
  assert.equal(formatHash(link), vectors.chain.genesis);
  each(vectors.chain.turns, (want) => {
    const turn = parseTurn(bytes(want.hex));
    assert.deepEqual([turn.number, turn.items], [want.number, want.items.map(item)]);
    assert.ok(follows(turn, link) && !follows(turn, link ^ 1n));
    assert.equal(formatHash((link = turn.link)), want.link);
  });
});

test("stalls, lag and pings have the bytes that the Rust SDK gives them", () => {
  const { smoothness_sent: sent, pings_received: received } = vectors.version_2;
  const stall = { kind: "stall", turn: 300, waitMs: 164_000, agoMs: 20 } as const;
  const frames = [
    encode({ kind: "want_pings" }),
    encode(stall),
    encode({ kind: "lag", turns: 200 }),
  ];
  frames.forEach((frame, at) => assert.equal(bytesToHex(frame), sent[at].frame));
  const seats = [{ roundTripMs: 180, lagTurns: 3 }];
  assert.deepEqual(decode(bytes(received.frame).subarray(1)), { kind: "pings", seats });
});

test("signals and the backend's events have the bytes of version 2", () => {
  const { ping, turns, signal_sent: sent, signal_received: received } = vectors.version_2;
  assert.equal(bytesToHex(encode({ kind: "ping", token: SPEAKS_VERSION_2 })), ping.frame);
  assert.equal(bytesToHex(encode({ kind: "signal", ...typed(sent.message) })), sent.frame);
  assert.deepEqual(decode(bytes(received.frame).subarray(1)), variant(received.message));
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

test("the snapshot unpacks to its digest", () => {
  const { digest, packed, state } = vectors.snapshot;
  const claim = claimOf(0, 0n, bytes(state));
  assert.equal(bytesToHex(claim.digest), digest);
  assert.deepEqual(unpack(claim, bytes(packed)), bytes(state));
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
