// Keeps the states that a player has saved, and uploads one when the room asks for it.
//
// An upload must not delay the player's inputs, and no fixed rate suits both a data centre and a
// home uplink. So a ping follows each chunk, and the window of unacknowledged chunks grows only
// while the pongs show that no queue is building up.

import type { Send } from "./outbox.js";
import { pack } from "./packing.js";
import type { MatchSpec } from "./spec.js";

/** The most states kept. A room never has more snapshots than this within its spectator delay. */
const STATES_MAX = 256;
/** The most turns for which a snapshot vote stays open, which is 3 s at 60 turns a second. */
const VOTE_TURNS = 180;
const STATE_BYTES_MAX = 256 << 20;
/** The size of one chunk, which takes 33 ms to send on a 2 Mbit/s uplink. */
const CHUNK_BYTES = 8 * 1024;
/**
 * The longest mean time between chunks, however slow the pongs. A room requires 32 KiB a second.
 */
const CHUNK_EVERY_MS_MAX = 125;
/** The largest window, in chunks. It allows 3 MB/s at a round trip of 80 ms. */
const WINDOW_MAX = 32;
/** The most queueing delay that an upload may add to an input while its window doubles. */
const QUEUE_MS_MAX = 15;
/**
 * A TCP that paces, as BBR does, spreads the window over a round trip however fast the link is. So
 * while pongs are late by no more than this many chunks' share of it, the window still grows by one
 * chunk in each round trip.
 */
const PACED_CHUNKS = 2;
const REQUESTS_MAX = 8;

/** The token of the ping that follows a chunk. Pongs arrive in order, so one token does for all. */
export const CHUNK_TOKEN = 1;

/**
 * Returns how many turns a saved state stays useful for. A delayed spectator needs an older
 * snapshot, and one more is kept in case that one is bad.
 */
export function usefulTurns({ spectatorDelayTurns, snapshotEveryTurns }: MatchSpec): number {
  const apart = Math.max(snapshotEveryTurns, spectatorDelayTurns / (STATES_MAX / 2));
  return Math.max(spectatorDelayTurns, VOTE_TURNS) + 2 * apart;
}

export class Uploads {
  /**
   * The saved states, oldest first. Most are never asked for, so each is compressed only on demand.
   */
  private states: { turn: number; state: Uint8Array }[] = [];
  private requests: number[] = [];
  private transfer: { turn: number; packed: Uint8Array; offset: number } | null = null;
  /** The time at which each unacknowledged chunk was sent. */
  private inFlight: number[] = [];
  private window = 1;

  keep(turn: number, state: Uint8Array, spec: MatchSpec): void {
    const useful = (kept: { turn: number }) =>
      kept.turn < turn && kept.turn + usefulTurns(spec) >= turn;
    this.states = [...this.states.filter(useful), { turn, state }].slice(-STATES_MAX);
    const bytes = () => this.states.reduce((sum, kept) => sum + kept.state.length, 0);
    while (bytes() > STATE_BYTES_MAX) this.states.shift();
  }

  /** Drops the uploads of the old connection. If the room still wants one, it asks again. */
  rewind(): void {
    [this.requests, this.transfer, this.inFlight, this.window] = [[], null, [], 1];
  }

  /**
   * Queues an upload. If that state is already being uploaded it starts again, because the request
   * then comes from a new leader, which has none of the earlier chunks.
   */
  wanted(turn: number): void {
    if (this.transfer?.turn === turn) this.transfer = null;
    if (!this.requests.includes(turn) && this.requests.length < REQUESTS_MAX) {
      this.requests.push(turn);
    }
  }

  answered(now: number, roundTripMs: number, jitterMs: number): void {
    const sent = this.inFlight.shift();
    if (sent === undefined) return;
    const pacedMs = roundTripMs * Math.min(PACED_CHUNKS / this.window, 0.5);
    const lateMs = now - sent - (roundTripMs + 2 * jitterMs + QUEUE_MS_MAX);
    const change = lateMs <= 0 ? 1 : lateMs <= pacedMs ? 1 / this.window : -1;
    const least = 1 + Math.floor(roundTripMs / CHUNK_EVERY_MS_MAX);
    this.window = Math.min(Math.max(this.window + change, least), WINDOW_MAX);
  }

  flush(now: number, send: Send): void {
    while (this.inFlight.length + 1 <= this.window && (this.transfer || this.requests.length > 0)) {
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
