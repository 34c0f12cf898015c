import type { Reader } from "./postcard.js";

/** A match's settings, fixed when it is created. */
export interface MatchSpec {
  seats: number;
  turnHz: number;
  seed: bigint;
  /** The game's own description of the match. The server only passes it on. */
  setup: string;
  spectatorDelayTurns: number;
  hashEveryTurns: number;
  /** 0 is never. */
  snapshotEveryTurns: number;
  snapshotBytesMax: number;
  seatBytesPerS: number;
  startTimeoutS: number;
  dropAfterS: number;
  abandonAfterS: number;
  pauseLimitS: number;
}

export function readSpec(from: Reader): MatchSpec {
  return {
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
}

export function periodMs(spec: MatchSpec): number {
  return 1000 / Math.max(spec.turnHz, 1);
}
