// Snapshot compression. A snapshot is sent as one LZ4 block, and is identified by the BLAKE3 digest
// of its uncompressed bytes.

import { blake3 } from "@noble/hashes/blake3.js";
import lz4 from "lz4js";
import type { SnapshotClaim } from "./messages.js";
import { equalBytes, Writer } from "./postcard.js";

/** The size of the hash table that `compressBlock` expects. */
const LZ4_TABLE_SLOTS = 1 << 16;

export function claimOf(turn: number, hash: bigint, state: Uint8Array): SnapshotClaim {
  return { turn, hash, digest: blake3(state), len: state.length };
}

/** The largest size that `len` bytes can have once compressed, with any LZ4 library. */
export function packedLenMax(len: number): number {
  return Math.ceil(len * 1.1) + 32;
}

export function pack(state: Uint8Array): Uint8Array {
  const packed = new Uint8Array(lz4.compressBound(state.length));
  const len = lz4.compressBlock(state, packed, 0, state.length, new Uint32Array(LZ4_TABLE_SLOTS));
  // The library writes no block at all when it finds nothing to shorten.
  return len > 0 ? packed.subarray(0, len) : literalBlock(state);
}

/** Decompresses `packed`. Returns `null` if the result is not the state that `claim` describes. */
export function unpack(claim: SnapshotClaim, packed: Uint8Array): Uint8Array | null {
  // A write past the end of a typed array is dropped, so a decompression bomb cannot use more
  // memory than this.
  const state = new Uint8Array(claim.len);
  if (lz4.decompressBlock(packed, state, 0, packed.length, 0) !== claim.len) return null;
  return equalBytes(blake3(state), claim.digest) ? state : null;
}

function literalBlock(state: Uint8Array): Uint8Array {
  const to = new Writer().u8(Math.min(state.length, 15) << 4);
  for (let left = state.length - 15; left >= 0; left -= 255) to.u8(Math.min(left, 255));
  return to.fixed(state).finish();
}
