// Splits a byte stream into frames. A frame is a varint length followed by that many bytes, and a
// WebSocket message may end anywhere inside one.

import { concatBytes } from "@noble/hashes/utils.js";
import { Malformed, Reader } from "./postcard.js";

/** A 32-bit length takes at most five bytes as a varint. */
const PREFIX_MAX = 5;

/** Puts whole frames back together from the pieces of a byte stream. */
export class FrameSplitter {
  private held: Uint8Array = new Uint8Array();

  constructor(private readonly max: number) {}

  push(bytes: Uint8Array): void {
    this.held = this.held.length === 0 ? bytes : concatBytes(this.held, bytes);
  }

  /** The next frame's body, or `null` if it is not all there yet. */
  take(): Uint8Array | null {
    const prefix = this.held.subarray(0, PREFIX_MAX);
    if (prefix.length < PREFIX_MAX && prefix.every((byte) => byte >= 0x80)) return null;
    const from = new Reader(this.held);
    const len = from.u32();
    if (len > this.max) throw new Malformed(`a frame of ${len} bytes is over the limit`);
    if (len > from.remaining) return null;
    const body = from.fixed(len);
    this.held = from.fixed(from.remaining);
    return body;
  }
}
