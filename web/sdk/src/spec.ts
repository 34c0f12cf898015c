import type { Reader } from "./postcard.js";

/** A match's settings, fixed when it is created. */
export interface MatchSpec {
  /** How many players the match has, from 1 to 250. */
  seats: number;
  /** How many turns the room makes each second. */
  turnHz: number;
  /** The seed for the game's random numbers. */
  seed: bigint;
  /** The game's own description of the match. The server only passes it on. */
  setup: string;
  /** How many turns spectators are kept behind the players. */
  spectatorDelayTurns: number;
  /** How many turns lie between two hash reports. */
  hashEveryTurns: number;
  /** How many turns lie between two snapshots. With 0, no snapshots are made. */
  snapshotEveryTurns: number;
  /** The size of the largest saved state that can become a snapshot. */
  snapshotBytesMax: number;
  /** How many bytes of input each seat may send in a second. */
  seatBytesPerS: number;
  /** How many seconds the room waits for missing players before it starts without them. */
  startTimeoutS: number;
  /** How many seconds a player may be away before the `dropped` event. */
  dropAfterS: number;
  /** How many seconds the match goes on with no player connected before it is ended. */
  abandonAfterS: number;
  /** How many seconds the match may spend paused in total. */
  pauseLimitS: number;
  /** The build of the game that plays this match, if it names one. */
  build?: string;
}

export function readSpec(from: Reader): MatchSpec {
  const spec = {
    seats: from.u8(),
    turnHz: from.u8(),
    seed: from.u64(),
    setup: from.string(),
    spectatorDelayTurns: from.u32(),
    hashEveryTurns: from.u32(),
    snapshotEveryTurns: from.u32(),
    snapshotBytesMax: from.u32(),
    seatBytesPerS: from.u32(),
    startTimeoutS: from.u32(),
    dropAfterS: from.u32(),
    abandonAfterS: from.u32(),
    pauseLimitS: from.u32(),
  };
  // No match has 0 seats. That says that the true number follows, and then a build.
  return spec.seats > 0 ? spec : { ...spec, seats: from.u8(), build: from.string() };
}

/** Returns the time between two turns of the match, in milliseconds. */
export function periodMs(spec: MatchSpec): number {
  return 1000 / Math.max(spec.turnHz, 1);
}
