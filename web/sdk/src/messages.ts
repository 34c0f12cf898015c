// The messages between a client and an edge, one to a frame. docs/protocol.md specifies them.

import { Reader, Writer } from "./postcard.js";
import { readSpec, type MatchSpec } from "./spec.js";

/** The version of the protocol to name along with a ticket. It is the oldest that will do. */
export function versionFor(ticket: string): number {
  return ticket.startsWith("2.") ? 2 : 1;
}

/** The token of a `ping` that follows a `hello` of version 1, to say that the client speaks 2 as well. */
export const SPEAKS_VERSION_2 = 0xf1e1d002;

/**
 * Where a client asks to start: at a given turn, or from the newest snapshot before a given turn.
 */
export type Start = { kind: "turn"; turn: number } | { kind: "snapshot"; before: number };

/** A seat's description of its saved state after `turn`. Seats vote by sending equal claims. */
export interface SnapshotClaim {
  turn: number;
  hash: bigint;
  /** The BLAKE3 of the state, before compression. */
  digest: Uint8Array;
  len: number;
}

export interface SnapshotHeader {
  claim: SnapshotClaim;
  /** The hash chain's value at `claim.turn`, from which the client verifies later turns. */
  link: bigint;
  packedLen: number;
}

export type Action =
  | { kind: "input"; seq: number; payload: Uint8Array }
  | { kind: "report"; turn: number; hash: bigint }
  | { kind: "vouch"; claim: SnapshotClaim }
  | { kind: "upload"; turn: number; packedLen: number; offset: number; bytes: Uint8Array }
  | { kind: "cannot_upload"; turn: number }
  | { kind: "want_pause"; pause: boolean }
  | { kind: "ready" | "finish" | "leave" };

/** An optional message in a form that every edge takes, and ignores if it does not know it. */
export type Aside =
  | { kind: "login"; firstSeq: number }
  | { kind: "played"; turns: number }
  | { kind: "link"; link: bigint }
  | { kind: "want_pings" }
  | { kind: "stall"; turn: number; waitMs: number; agoMs: number }
  | { kind: "lag"; turns: number }
  | { kind: "signal"; to: number[]; payload: Uint8Array }
  | { kind: "has_parts" }
  | { kind: "parts"; turn: number; hash: bigint; names: string[]; hashes: BigUint64Array };

export type ClientMessage =
  | { kind: "hello"; version: number; ticket: string; start: Start }
  | { kind: "ping"; token: number }
  | { kind: "standby"; version: number; ticket: string }
  | { kind: "fetch"; from: number; until: number }
  | { kind: "outcome"; outcome: Uint8Array }
  | { kind: "early_outcome"; outcome: Uint8Array }
  | { kind: "watch"; primary: number }
  | { kind: "return"; version: number; ticket: string }
  | { kind: "loaded"; turn: number }
  | { kind: "want_receipts" }
  | { kind: "want_departure" }
  | { kind: "want_advice" }
  | Aside
  | Action;

export interface Welcome {
  spec: MatchSpec;
  /** The client's seat, or `null` for a spectator. */
  seat: number | null;
  /** The number of turns that this client may have now. */
  head: number;
  firstSeq: number;
  /** The longest time for which a working edge sends nothing. */
  silenceMs: number;
}

/** The addresses of one edge, which is a server that accepts clients. */
export interface EdgeAddress {
  /** The edge's node id. */
  node: number;
  /** The `host:port` for plain TCP, which this SDK does not use. */
  tcp?: string | null;
  /** The `host:port` for TLS, which this SDK does not use. */
  tls?: string | null;
  /** The URL for WebSocket. This SDK skips an edge that has none. */
  websocket?: string | null;
  /** The `host:port` for UDP, which this SDK does not use. */
  udp?: string | null;
}

export interface SeatPing {
  /** It is 0 if the seat has no connection. */
  roundTripMs: number;
  lagTurns: number;
}

export type ServerMessage =
  | { kind: "turn" | "chunk"; bytes: Uint8Array }
  | { kind: "welcome"; welcome: Welcome }
  | { kind: "snapshot"; header: SnapshotHeader }
  | { kind: "refused"; seq: number; why: Refusal }
  | { kind: "upload_wanted" | "withdrawn" | "departure" | "parts_wanted"; turn: number }
  | { kind: "receipt"; reports: number }
  | { kind: "advice"; isCongested: boolean; down: number[] }
  | { kind: "alive" | "leave_refused" }
  | { kind: "signal"; from: number; payload: Uint8Array }
  | { kind: "pings"; seats: SeatPing[] }
  | { kind: "pong"; token: number }
  | { kind: "move"; edges: EdgeAddress[] }
  | { kind: "bye"; why: CloseReason; detail: string };

// In each of these lists, an entry's index is its tag on the wire.
const ACTIONS = [
  ...["input", "report", "vouch", "upload", "cannot_upload"],
  ...["ready", "want_pause", "finish", "leave"],
] as const;
const SERVER_MESSAGES = [
  ...["turn", "welcome", "snapshot", "chunk", "refused"],
  ...["upload_wanted", "alive", "pong", "move", "bye", "withdrawn", "receipt", "departure"],
  ...["advice", "leave_refused", "signal", "parts_wanted", "pings"],
] as const;
const REFUSALS = ["too_large", "window_full", "out_of_order"] as const;
const CLOSE_REASONS = [
  ...["ended", "unreachable", "overloaded", "timed_out", "displaced"],
  ...["malformed", "bad_version", "bad_ticket", "expired_ticket", "no_such_match"],
] as const;

/** Why an edge refused one copy of an input. */
export type Refusal = (typeof REFUSALS)[number];
/** Why an edge closed a connection. */
export type CloseReason = (typeof CLOSE_REASONS)[number];

/** Whether connecting again, here or elsewhere, can help. */
export function isTemporary(why: CloseReason): boolean {
  return why === "unreachable" || why === "overloaded" || why === "timed_out";
}

/** Encodes `message` as one frame. */
export function encode(message: ClientMessage): Uint8Array<ArrayBuffer> {
  const to = new Writer();
  if (message.kind === "hello") {
    const { version, ticket, start } = message;
    to.u32(0).u8(version).string(ticket);
    if (start.kind === "turn") to.u32(0).u32(start.turn);
    else to.u32(1).u32(start.before);
  } else if (message.kind === "ping") {
    to.u32(2).u32(message.token);
  } else if (message.kind === "standby") {
    to.u32(3).u8(message.version).string(message.ticket);
  } else if (message.kind === "return") {
    to.u32(7).u8(message.version).string(message.ticket);
  } else if (message.kind === "fetch") {
    to.u32(4).u32(message.from).u32(message.until);
  } else if (message.kind === "outcome") {
    to.u32(5).bytes(message.outcome);
  } else if (message.kind === "watch") {
    to.u32(6).u32(message.primary);
  } else if (message.kind === "loaded") {
    to.u32(8).u32(message.turn);
  } else if (message.kind === "want_receipts") {
    to.u32(9);
  } else if (message.kind === "want_departure") {
    to.u32(10);
  } else if (message.kind === "want_advice") {
    to.u32(11);
  } else if (message.kind === "early_outcome") {
    to.u32(12).bytes(message.outcome);
  } else if (message.kind === "login") {
    writeAside(to, new Writer().u32(0).u32(message.firstSeq));
  } else if (message.kind === "played") {
    writeAside(to, new Writer().u32(1).u32(message.turns));
  } else if (message.kind === "link") {
    writeAside(to, new Writer().u32(2).hash(message.link));
  } else if (message.kind === "want_pings") {
    writeAside(to, new Writer().u32(6));
  } else if (message.kind === "stall") {
    writeAside(to, new Writer().u32(7).u32(message.turn).u32(message.waitMs).u32(message.agoMs));
  } else if (message.kind === "lag") {
    writeAside(to, new Writer().u32(8).u32(message.turns));
  } else if (message.kind === "signal") {
    const seats = new Uint8Array((Math.max(-1, ...message.to) >> 3) + 1);
    for (const seat of message.to) seats[seat >> 3]! |= 1 << (seat & 7);
    writeAside(to, new Writer().u32(3).bytes(seats).bytes(message.payload));
  } else if (message.kind === "has_parts") {
    writeAside(to, new Writer().u32(4));
  } else if (message.kind === "parts") {
    const parts = new Writer().u32(message.names.length);
    message.names.forEach((name, at) => parts.string(name).hash(message.hashes[at]!));
    writeAside(to, new Writer().u32(5).u32(message.turn).hash(message.hash).bytes(parts.finish()));
  } else {
    writeAction(to.u32(1), message);
  }
  return new Writer().bytes(to.finish()).finish();
}

/** An aside travels as the piece of an upload for a turn that no match has. */
function writeAside(to: Writer, aside: Writer): Writer {
  const [turn, bytes] = [2 ** 32 - 1, aside.finish()];
  return writeAction(to.u32(1), { kind: "upload", turn, packedLen: 0, offset: 0, bytes });
}

function writeAction(to: Writer, action: Action): Writer {
  to.u32(ACTIONS.indexOf(action.kind));
  switch (action.kind) {
    case "input":
      return to.u32(action.seq).bytes(action.payload);
    case "report":
      return to.u32(action.turn).hash(action.hash);
    case "vouch": {
      const { turn, hash, digest, len } = action.claim;
      return to.u32(turn).hash(hash).fixed(digest).u32(len);
    }
    case "upload":
      return to.u32(action.turn).u32(action.packedLen).u32(action.offset).bytes(action.bytes);
    case "cannot_upload":
      return to.u32(action.turn);
    case "want_pause":
      return to.bool(action.pause);
    case "ready":
    case "finish":
    case "leave":
      return to;
  }
}

/** Reads the body of one frame. */
export function decode(body: Uint8Array): ServerMessage {
  const from = new Reader(body);
  return from.finish(readMessage(from));
}

function readMessage(from: Reader): ServerMessage {
  const kind = from.oneOf(SERVER_MESSAGES);
  switch (kind) {
    case "turn":
    case "chunk":
      return { kind, bytes: from.bytes() };
    case "welcome":
      return { kind, welcome: readWelcome(from) };
    case "snapshot":
      return { kind, header: readSnapshotHeader(from) };
    case "refused":
      return { kind, seq: from.u32(), why: from.oneOf(REFUSALS) };
    case "upload_wanted":
    case "withdrawn":
    case "departure":
    case "parts_wanted":
      return { kind, turn: from.u32() };
    case "receipt":
      return { kind, reports: Number(from.u64()) };
    case "advice":
      return { kind, isCongested: from.bool(), down: from.list(() => from.u32()) };
    case "alive":
    case "leave_refused":
      return { kind };
    case "signal":
      return { kind, from: from.u8(), payload: from.bytes() };
    case "pings":
      return { kind, seats: from.list(() => ({ roundTripMs: from.u32(), lagTurns: from.u32() })) };
    case "pong":
      return { kind, token: from.u32() };
    case "move":
      return { kind, edges: from.list(() => readEdge(from)) };
    case "bye":
      return { kind, why: from.oneOf(CLOSE_REASONS), detail: from.string() };
  }
}

function readWelcome(from: Reader): Welcome {
  return {
    spec: readSpec(from),
    seat: from.option(() => from.u8()),
    head: from.u32(),
    firstSeq: from.u32(),
    silenceMs: from.u32(),
  };
}

export function readSnapshotHeader(from: Reader): SnapshotHeader {
  return { claim: readClaim(from), link: from.hash(), packedLen: from.u32() };
}

function readClaim(from: Reader): SnapshotClaim {
  return { turn: from.u32(), hash: from.hash(), digest: from.fixed(32), len: from.u32() };
}

function readEdge(from: Reader): EdgeAddress {
  const address = () => from.option(() => from.string());
  return { node: from.u32(), tcp: address(), tls: address(), websocket: address(), udp: address() };
}
