// The game's only source of hashes and of chance. Every word is an unsigned 32-bit integer.

/**
 * The state of the hash, in two words. Each step is one-to-one, so two states that differ stay
 * different while they absorb the same words.
 */
export type Mix = [number, number];

export const MIX_START: Readonly<Mix> = [0x811c9dc5, 0x9e3779b9];

export function absorb(mix: Mix, word: number): void {
  mix[0] = rotateLeft(Math.imul(mix[0] ^ word, 0x9e3779b1), 13);
  mix[1] = rotateLeft(Math.imul(mix[1] + word, 0x85ebca6b), 17);
}

/** MurmurHash3's finaliser: turns a counter into noise. */
export function scramble(word: number): number {
  word = Math.imul(word ^ (word >>> 16), 0x85ebca6b);
  word = Math.imul(word ^ (word >>> 13), 0xc2b2ae35);
  return (word ^ (word >>> 16)) >>> 0;
}

function rotateLeft(word: number, bits: number): number {
  return ((word << bits) | (word >>> (32 - bits))) >>> 0;
}
