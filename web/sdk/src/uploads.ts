// Keeps the states that a player vouched for, and sends one without holding up its inputs.
//
// No fixed rate suits both a data centre and a home uplink. So a ping follows each chunk, and the
// number of unanswered chunks grows only while the answers show that no queue is building.

import type { Send } from "./outbox.js";
import { pack } from "./packing.js";
import type { MatchSpec } from "./spec.js";

/** A room spaces its snapshots out so that no more than this fall within its spectator delay. */
const STATES_MAX = 256;
/** The longest that a vote stays open: 3 s at 60 turns a second. */
const VOTE_TURNS = 180;
const STATE_BYTES_MAX = 256 << 20;
/** 33 ms of a 2 Mbit/s uplink. */
const CHUNK_BYTES = 8 * 1024;
/** However slow the answers, a chunk goes this often on average: a room wants 32 KiB a second. */
const CHUNK_EVERY_MS_MAX = 125;
/** 256 KiB a round trip, which is 3 MB/s at 80 ms. */
const WINDOW_MAX = 32;
/** What an upload may add to an input's journey. */
const QUEUE_MS_MAX = 15;
const REQUESTS_MAX = 8;

/** The token of a ping that follows a chunk. Pongs come in order, so they need no number. */
export const CHUNK_TOKEN = 1;

/** How many turns back a snapshot may still be wanted: by a delayed spectator, with one to spare. */
export function usefulTurns({ spectatorDelayTurns, snapshotEveryTurns }: MatchSpec): number {
  const apart = Math.max(snapshotEveryTurns, spectatorDelayTurns / (STATES_MAX / 2));
  return Math.max(spectatorDelayTurns, VOTE_TURNS) + 2 * apart;
}

export class Uploads {
  /** Oldest first. Most are never asked for, so none is compressed until it is. */
  private states: { turn: number; state: Uint8Array }[] = [];
  private requests: number[] = [];
  private transfer: { turn: number; packed: Uint8Array; offset: number } | null = null;
  /** When each unanswered chunk was sent. */
  private inFlight: number[] = [];
  private window = 1;

  keep(turn: number, state: Uint8Array, spec: MatchSpec): void {
    const useful = (kept: { turn: number }) =>
      kept.turn < turn && kept.turn + usefulTurns(spec) >= turn;
    this.states = [...this.states.filter(useful), { turn, state }].slice(-STATES_MAX);
    const bytes = () => this.states.reduce((sum, kept) => sum + kept.state.length, 0);
    while (bytes() > STATE_BYTES_MAX) this.states.shift();
  }

  /** A request belongs to one connection: after a move, the room asks again. */
  rewind(): void {
    [this.requests, this.transfer, this.inFlight, this.window] = [[], null, [], 1];
  }

  /** Asked for the one in progress, it starts over: a new leader has none of it. */
  wanted(turn: number): void {
    if (this.transfer?.turn === turn) this.transfer = null;
    if (!this.requests.includes(turn) && this.requests.length < REQUESTS_MAX) {
      this.requests.push(turn);
    }
  }

  answered(now: number, roundTripMs: number, jitterMs: number): void {
    const sent = this.inFlight.shift();
    if (sent === undefined) return;
    const change = now - sent <= roundTripMs + 2 * jitterMs + QUEUE_MS_MAX ? 1 : -1;
    const least = 1 + Math.floor(roundTripMs / CHUNK_EVERY_MS_MAX);
    this.window = Math.min(Math.max(this.window + change, least), WINDOW_MAX);
  }

  flush(now: number, send: Send): void {
    while (this.inFlight.length < this.window && (this.transfer || this.requests.length > 0)) {
      if (!this.transfer) {
        this.begin(this.requests.shift()!, send);
        continue;
      }
      const { turn, packed, offset } = this.transfer;
      const bytes = packed.subarray(offset, offset + CHUNK_BYTES);
      send({ kind: "upload", turn, packedLen: packed.length, offset, bytes });
      send({ kind: "ping", token: CHUNK_TOKEN });
      this.inFlight.push(now);
      this.transfer.offset += bytes.length;
      if (this.transfer.offset === packed.length) this.transfer = null;
    }
  }

  private begin(turn: number, send: Send): void {
    const kept = this.states.find((kept) => kept.turn === turn);
    if (kept) this.transfer = { turn, packed: pack(kept.state), offset: 0 };
    else send({ kind: "cannot_upload", turn });
  }
}
