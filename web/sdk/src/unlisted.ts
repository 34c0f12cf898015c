// The snapshots that a replay's remarks have no room to list, and a referee's check of them.

import { blake3 } from "@noble/hashes/blake3.js";
import { equalBytes, Writer, type Reader } from "./postcard.js";
import { seatsOf } from "./turn.js";

/** Checksums of some snapshots. They show a referee whether any was forged, though not which. */
export interface UnlistedSnapshots {
  /** Their turns, in the order of the checksums. */
  runs: { first: number; step: number; count: number }[];
  /** A hash chain of their hashes. */
  hashes: Uint8Array;
  /** A hash chain of their digests. */
  digests: Uint8Array;
  /** The seats that vouched for every one of them. */
  vouchers: number[];
}

/** Reads what follows the snapshots' digests. */
export function readUnlisted(from: Reader): UnlistedSnapshots | null {
  return from.option(() => ({
    runs: from.list(() => ({ first: from.u32(), step: from.u32(), count: from.u32() })),
    hashes: from.fixed(32),
    digests: from.fixed(32),
    vouchers: seatsOf([...from.bytes()]),
  }));
}

export class UnlistedCheck {
  private readonly turns: number[] = [];
  /** The true hash and digest after each of their turns, once that has been played. */
  private readonly truths = new Map<number, { hash: bigint; digest?: Uint8Array | undefined }>();

  /** Begins the check of a match that has `turnCount` turns, and so no more snapshots than that. */
  constructor(
    private readonly said: UnlistedSnapshots,
    turnCount: number,
  ) {
    for (const { first, step, count } of said.runs) {
      for (let at = 0; at < count && this.turns.length < turnCount; at++) {
        this.turns.push(first + step * at);
        this.truths.set(first + step * at, { hash: 0n });
      }
    }
  }

  /** Takes the true world after `turn`. Without a `save`, only hashes are checked. */
  note(turn: number, hash: () => bigint, save: () => Uint8Array | undefined): void {
    if (!this.truths.has(turn)) return;
    const state = save();
    this.truths.set(turn, { hash: hash(), digest: state && blake3(state) });
  }

  /** The first of their turns, if any of them was false. */
  forgedFrom(): number | null {
    const truths = this.turns.map((turn) => this.truths.get(turn)!);
    const isChainOf = (chain: Uint8Array, items: Uint8Array[]) => {
      const next = (link: Uint8Array, item: Uint8Array) =>
        blake3(new Writer().fixed(link).fixed(item).finish());
      return equalBytes(items.reduce(next, new Uint8Array(32)), chain);
    };
    const hashes = truths.map(({ hash }) => new Writer().hash(hash).finish());
    const digests = truths.flatMap(({ digest }) => (digest ? [digest] : []));
    const isTrue =
      isChainOf(this.said.hashes, hashes) &&
      (digests.length === 0 || isChainOf(this.said.digests, digests));
    return isTrue ? null : this.turns.reduce((a, b) => Math.min(a, b), Infinity);
  }
}
