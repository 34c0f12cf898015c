// Encodes and decodes moves. A move is the first four bytes of an input, and missing bytes count
// as 0.

import { MINES, type Point } from "./map.js";

/** `units` has bit `n` set for the seat's unit number `n`. */
export type Move =
  | { kind: "march"; units: number; to: Point }
  | { kind: "gather"; units: number; mine: number }
  | { kind: "upgrade" | "idle" };

export function decodeMove([kind = 0, units = 0, a = 0, b = 0]: Uint8Array): Move {
  switch (kind % 4) {
    case 1:
      return { kind: "march", units, to: { x: a * 4, y: b * 4 } };
    case 2:
      return { kind: "gather", units, mine: a % MINES.length };
    case 3:
      return { kind: "upgrade" };
    default:
      return { kind: "idle" };
  }
}

export function encodeMove(move: Move): Uint8Array {
  switch (move.kind) {
    case "idle":
      return Uint8Array.of(0, 0, 0, 0);
    case "march":
      return Uint8Array.of(1, move.units, move.to.x >> 2, move.to.y >> 2);
    case "gather":
      return Uint8Array.of(2, move.units, move.mine, 0);
    case "upgrade":
      return Uint8Array.of(3, 0, 0, 0);
  }
}
