// A turn: its number, its items, and the link that chains it to the turn before.

import { blake3 } from "@noble/hashes/blake3.js";
import { Reader, Writer } from "./postcard.js";
import type { MatchSpec } from "./spec.js";

/** A player's command. Finding it in a turn is its only acknowledgement. */
export interface Input {
  kind: "input";
  seat: number;
  seq: number;
  payload: Uint8Array;
}

/** Everything that happens to a match happens in a turn, so all see it at the same point. */
export type MatchEvent =
  | { kind: "started"; present: number[] }
  | { kind: "joined" | "left" | "dropped"; seat: number }
  | { kind: "lagging" | "pause_asked"; seats: number[] }
  | { kind: "paused" | "resumed" | "snapshot_due" }
  | { kind: "diverged"; turn: number; minority: number[]; hashes: SeatHash[] }
  | { kind: "ending"; reason: "requested" | "finished" | "abandoned" }
  | { kind: "ended"; hashes: SeatHash[] };

export interface SeatHash {
  seat: number;
  hash: bigint;
}

export interface Turn {
  number: number;
  /** Inputs and events, in the order in which the game should apply them. */
  items: (Input | MatchEvent)[];
  link: bigint;
  /** The turn as it was saved, which is the same for everyone. */
  bytes: Uint8Array;
}

const LINK_BYTES = 8;

/** In the order of their tags. */
const EVENTS = [
  ...["started", "joined", "left", "dropped", "lagging", "pause_asked"],
  ...["paused", "resumed", "snapshot_due", "diverged", "ending", "ended"],
] as const;

export function parseTurn(bytes: Uint8Array): Turn {
  const link = new Reader(bytes.subarray(-LINK_BYTES)).hash();
  const from = new Reader(bytes.subarray(0, -LINK_BYTES));
  const turn: Turn = { number: from.u32(), items: [], link, bytes };
  while (from.remaining > 0) turn.items.push(from.oneOf([readInput, readEvent])(from));
  return turn;
}

export function inputsOf(turn: Turn): Input[] {
  return turn.items.filter((item) => item.kind === "input");
}

export function hasEvent(turn: Turn, kind: MatchEvent["kind"]): boolean {
  return turn.items.some((item) => item.kind === kind);
}

/** What turn 0 is chained to. */
export function genesis(spec: Pick<MatchSpec, "seats" | "seed" | "setup">): bigint {
  const seed = new Writer().hash(spec.seed).finish().reverse();
  const setup = new TextEncoder().encode(spec.setup);
  return nextLink(0n, new Writer().u8(spec.seats).fixed(seed).fixed(setup).finish());
}

/** Whether `turn` is chained to the turn whose link is `previous`. */
export function follows(turn: Turn, previous: bigint): boolean {
  return nextLink(previous, turn.bytes.subarray(0, -LINK_BYTES)) === turn.link;
}

export function nextLink(previous: bigint, body: Uint8Array): bigint {
  return new Reader(blake3(new Writer().hash(previous).fixed(body).finish())).hash();
}

/** A state hash or a link, as the server's API and tools print it. */
export function formatHash(hash: bigint): string {
  return hash.toString(16).padStart(16, "0");
}

function readInput(from: Reader): Input {
  return { kind: "input", seat: from.u8(), seq: from.u32(), payload: from.bytes() };
}

function readEvent(from: Reader): MatchEvent {
  const kind = from.oneOf(EVENTS);
  switch (kind) {
    case "started":
      return { kind, present: readSeats(from) };
    case "joined":
    case "left":
    case "dropped":
      return { kind, seat: from.u8() };
    case "lagging":
    case "pause_asked":
      return { kind, seats: readSeats(from) };
    case "paused":
    case "resumed":
    case "snapshot_due":
      return { kind };
    case "diverged":
      return { kind, turn: from.u32(), minority: readSeats(from), hashes: readHashes(from) };
    case "ending":
      return { kind, reason: from.oneOf(["requested", "finished", "abandoned"]) };
    case "ended":
      return { kind, hashes: readHashes(from) };
  }
}

function readSeats(from: Reader): number[] {
  const bits = from.u8();
  return [0, 1, 2, 3, 4, 5, 6, 7].filter((seat) => bits & (1 << seat));
}

function readHashes(from: Reader): SeatHash[] {
  return from.list(() => ({ seat: from.u8(), hash: from.hash() }));
}
