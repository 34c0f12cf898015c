// Decodes turns and verifies their hash chain. A turn has a number, a list of items, and a link,
// which is a hash of the turn together with the previous turn's link.

import { blake3 } from "@noble/hashes/blake3.js";
import { Malformed, Reader, Writer } from "./postcard.js";
import type { MatchSpec } from "./spec.js";

/** A player's command. It is acknowledged only by appearing in a turn. */
export interface Input {
  /** Tells an input from an event among a turn's items. */
  kind: "input";
  /** The seat that sent it. */
  seat: number;
  /** Its sequence number among that seat's inputs. */
  seq: number;
  /** The bytes that the player sent. The server does not check them, so the game must. */
  payload: Uint8Array;
}

/**
 * A change in the match itself. Events are in turns, so every client sees them at the same point.
 */
export type MatchEvent =
  /** Play begins, with the seats in `present` connected. */
  | { kind: "started"; present: number[] }
  /** A seat has joined late or again, has left for good, or has been away for too long. */
  | { kind: "joined" | "left" | "dropped"; seat: number }
  /** The backend has given an open seat, or one that has left, to a player whom `data` describes. */
  | { kind: "assigned"; seat: number; data: Uint8Array }
  /** A command from the backend. No player can forge one. */
  | { kind: "backend_input"; payload: Uint8Array }
  /** These are now the seats that are away or far behind, or that vote for a pause. */
  | { kind: "lagging" | "pause_asked"; seats: number[] }
  /** The match has paused or resumed, or players should save their state after this turn. */
  | { kind: "paused" | "resumed" | "snapshot_due" }
  /** The players' hashes after `turn` differ. `minority` is empty if there is no majority. */
  | { kind: "diverged"; turn: number; minority: number[]; hashes: SeatHash[] }
  /** No later turn has inputs. The hash after this turn is the match's final hash. */
  | { kind: "ending"; reason: "requested" | "finished" | "abandoned" }
  /** This is the last turn. It has the final hashes that the players reported. */
  | { kind: "ended"; hashes: SeatHash[] };

/** The hash that one seat reported for a turn. */
export interface SeatHash {
  /** The seat that reported it. */
  seat: number;
  /** The hash of that seat's world. */
  hash: bigint;
}

/** One step of a match. Every client gets the same turns. */
export interface Turn {
  /** The turn's position in the match, counting from 0. */
  number: number;
  /** Inputs and events, in the order in which the game should apply them. */
  items: (Input | MatchEvent)[];
  /** The hash chain's value at this turn, which covers all turns so far. */
  link: bigint;
  /** The turn's encoded bytes, exactly as the server saved them. */
  bytes: Uint8Array;
}

const LINK_BYTES = 8;

/** The kinds of event. An entry's index is its tag on the wire. */
const EVENTS = [
  ...["started", "joined", "left", "dropped", "lagging", "pause_asked"],
  ...["paused", "resumed", "snapshot_due", "diverged", "ending", "ended"],
] as const;

const ITEMS = [readInput, readEvent, readWideEvent, readAssigned, readBackendInput];

export function parseTurn(bytes: Uint8Array): Turn {
  const link = new Reader(bytes.subarray(-LINK_BYTES)).hash();
  const from = new Reader(bytes.subarray(0, -LINK_BYTES));
  const turn: Turn = { number: from.u32(), items: [], link, bytes };
  while (from.remaining > 0) turn.items.push(from.oneOf(ITEMS)(from));
  return turn;
}

/** Returns a turn's inputs, without its events. */
export function inputsOf(turn: Turn): Input[] {
  return turn.items.filter((item) => item.kind === "input");
}

/** Whether `turn` holds an event of this kind. */
export function hasEvent(turn: Turn, kind: MatchEvent["kind"]): boolean {
  return turn.items.some((item) => item.kind === kind);
}

/** Whether `turn` holds the `ending` of a match that was suspended, and is meant to go on as a fork. */
export function suspends({ items }: Turn): boolean {
  const ending = items.findIndex((item) => item.kind === "ending");
  return ending >= 0 && items.slice(ending).some((item) => item.kind === "pause_asked");
}

/** Returns the start of the hash chain, which turn 0 is chained to. */
export function genesis(spec: Pick<MatchSpec, "seats" | "seed" | "setup" | "build">): bigint {
  const seed = new Writer().hash(spec.seed).finish().reverse();
  const setup = new TextEncoder().encode(spec.setup);
  const to = new Writer().u8(spec.seats).fixed(seed).fixed(setup);
  if (spec.build !== undefined) to.u8(0xff).fixed(new TextEncoder().encode(spec.build));
  return nextLink(0n, to.finish());
}

/** Whether `turn` is chained to the turn whose link is `previous`. */
export function follows(turn: Turn, previous: bigint): boolean {
  return nextLink(previous, turn.bytes.subarray(0, -LINK_BYTES)) === turn.link;
}

export function nextLink(previous: bigint, body: Uint8Array): bigint {
  return new Reader(blake3(new Writer().hash(previous).fixed(body).finish())).hash();
}

/** Formats a hash as 16 hexadecimal digits, as the server's API and tools do. */
export function formatHash(hash: bigint): string {
  return hash.toString(16).padStart(16, "0");
}

function readInput(from: Reader): Input {
  return { kind: "input", seat: from.u8(), seq: from.u32(), payload: from.bytes() };
}

function readAssigned(from: Reader): MatchEvent {
  return { kind: "assigned", seat: from.u8(), data: from.bytes() };
}

function readBackendInput(from: Reader): MatchEvent {
  return { kind: "backend_input", payload: from.bytes() };
}

/** Reads an event whose set has a seat above 7. The set's bytes after the first come ahead of it. */
function readWideEvent(from: Reader): MatchEvent {
  const higher = from.bytes();
  let hasSet = false;
  const event = readEvent(from, () => ((hasSet = true), seatsOf([from.u8(), ...higher])));
  if (!hasSet || !higher.at(-1) || higher.length > 31)
    throw new Malformed("a wide event is invalid");
  return event;
}

function readEvent(from: Reader, readSeats = () => seatsOf([from.u8()])): MatchEvent {
  const kind = from.oneOf(EVENTS);
  switch (kind) {
    case "started":
      return { kind, present: readSeats() };
    case "joined":
    case "left":
    case "dropped":
      return { kind, seat: from.u8() };
    case "lagging":
    case "pause_asked":
      return { kind, seats: readSeats() };
    case "paused":
    case "resumed":
    case "snapshot_due":
      return { kind };
    case "diverged":
      return { kind, turn: from.u32(), minority: readSeats(), hashes: readHashes(from) };
    case "ending":
      return { kind, reason: from.oneOf(["requested", "finished", "abandoned"]) };
    case "ended":
      return { kind, hashes: readHashes(from) };
  }
}

/** The seats of a set in which bit `n % 8` of byte `n / 8` stands for seat `n`. */
export function seatsOf(bytes: number[]): number[] {
  const seats = Array.from({ length: 8 * bytes.length }, (_, seat) => seat);
  return seats.filter((seat) => bytes[seat >> 3]! & (1 << (seat & 7)));
}

function readHashes(from: Reader): SeatHash[] {
  return from.list(() => ({ seat: from.u8(), hash: from.hash() }));
}

/** Whether this is the turn in which the backend ends its match. */
export function isRequestedEnding({ items }: Turn): boolean {
  return items.some((item) => item.kind === "ending" && item.reason === "requested");
}
