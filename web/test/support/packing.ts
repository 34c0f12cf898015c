// Snapshot compression. A snapshot is sent as one LZ4 block, and is identified by the BLAKE3 digest
// of its uncompressed bytes.

import { blake3 } from "@noble/hashes/blake3.js";
import lz4 from "lz4js";
import type { SnapshotClaim } from "./messages.js";
import { Writer } from "./postcard.js";

/** The size of the hash table that `compressBlock` expects. */
const LZ4_TABLE_SLOTS = 1 << 16;

/**
 * LZ4 lets no match begin within 12 bytes of a block's end. The library lets one begin within 10, so
 * it is not shown this many of the last bytes.
 */
const HIDDEN_BYTES = 3;

export function claimOf(turn: number, hash: bigint, state: Uint8Array): SnapshotClaim {
  return { turn, hash, digest: blake3(state), len: state.length };
}

export function pack(state: Uint8Array): Uint8Array {
  const packed = new Uint8Array(lz4.compressBound(state.length));
  const shown = Math.max(state.length - HIDDEN_BYTES, 0);
  // The library writes no block at all when it finds nothing to shorten.
  const len = lz4.compressBlock(state, packed, 0, shown, new Uint32Array(LZ4_TABLE_SLOTS));
  const { at, count } = len > 0 ? lastLiterals(packed.subarray(0, len)) : { at: 0, count: shown };
  const closing = literals(state.subarray(shown - count));
  packed.set(closing, at);
  return packed.subarray(0, at + closing.length);
}

/** Where a block's last sequence begins, which has only literals, and how many it has. */
function lastLiterals(block: Uint8Array): { at: number; count: number } {
  let next = 0;
  const length = (nibble: number) => {
    let [sum, byte] = [nibble, nibble === 15 ? 255 : 0];
    while (byte === 255) sum += byte = block[next++]!;
    return sum;
  };
  for (;;) {
    const [at, token] = [next, block[next++]!];
    const count = length(token >> 4);
    next += count;
    if (next >= block.length) return { at, count };
    next += 2;
    length(token & 15);
  }
}

function literals(state: Uint8Array): Uint8Array {
  const to = new Writer().u8(Math.min(state.length, 15) << 4);
  for (let left = state.length - 15; left >= 0; left -= 255) to.u8(Math.min(left, 255));
  return to.fixed(state).finish();
}
