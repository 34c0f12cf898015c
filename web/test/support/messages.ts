// What a client sends, written from docs/protocol.md and not from the SDK, for tests to compare with.

import { Writer } from "./postcard.js";

/** How many inputs a seat may have sent and not yet seen in a turn. */
export const WINDOW_INPUTS = 256;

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

// An entry's index is its tag on the wire.
const ACTIONS = [
  ...["input", "report", "vouch", "upload", "cannot_upload"],
  ...["ready", "want_pause", "finish", "leave"],
] as const;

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
