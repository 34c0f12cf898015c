// Starts a WebAssembly module at its first use. Its bytes are part of the script, so no bundler needs
// to know of it, and no caller has to wait for it.

import { inflateSync } from "fflate";

const started = new Set<unknown>();

export function load(initSync: (from: { module: BufferSource }) => unknown, packed: string): void {
  if (started.has(initSync)) return;
  const text = atob(packed);
  const bytes = new Uint8Array(text.length);
  for (let at = 0; at < text.length; at++) bytes[at] = text.charCodeAt(at);
  initSync({ module: inflateSync(bytes) as Uint8Array<ArrayBuffer> });
  started.add(initSync);
}

/** Returns `hash`, which WebAssembly would cut to 64 bits without a word. */
export function checkU64(hash: bigint): bigint {
  if (BigInt.asUintN(64, hash) !== hash) throw new RangeError(`${hash} is not a 64-bit number`);
  return hash;
}

/** Calls the core. If that refuses, with a string for its reason, this throws an error of that `Kind`. */
export function refusing<Why, T>(Kind: new (why: Why) => Error, call: () => T): T {
  try {
    return call();
  } catch (thrown) {
    throw typeof thrown === "string" ? new Kind(thrown as Why) : thrown;
  }
}
