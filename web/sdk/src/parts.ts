// Keeps the parts that a game has reported, and sends them if the room asks after a divergence.

import type { Aside } from "./messages.js";
import type { Send } from "./outbox.js";
import { checkU64 } from "./postcard.js";

/** The name and the hash of each part of a world, as in a `Map` or from `Object.entries`. */
export type Parts = Iterable<readonly [name: string, hash: bigint]>;

const PARTS_MAX = 200;
const PART_NAME_BYTES_MAX = 64;
/** For how many seconds of play they are kept. A room asks for one minute. */
const KEPT_S = 70;

export class ReportedParts {
  private readonly recent: Extract<Aside, { kind: "parts" }>[] = [];
  /** Whether the present connection has been told that there are parts. */
  isOffered = false;

  keep(turn: number, hash: bigint, parts: Parts, turnHz: number): void {
    const [given, last] = [[...parts], this.recent.at(-1)];
    const hashes = given.map((part) => part[1]);
    hashes.forEach((it) => checkU64(it));
    // The names seldom change, so one turn shares them with the next.
    const areSame =
      last?.names.length === given.length && given.every(([name], at) => name === last.names[at]);
    const names = areSame ? last.names : checkNames(given.map(([name]) => name));
    // A flag shows a seat's first hash of a turn, so a world that plays it again changes nothing.
    if (names.length === 0 || turn <= (last?.turn ?? -1)) return;
    this.recent.push({ kind: "parts", turn, hash, names, hashes: BigUint64Array.from(hashes) });
    while (this.recent[0]!.turn < turn - KEPT_S * turnHz) this.recent.shift();
  }

  offer(send: Send): void {
    if (this.isOffered || this.recent.length === 0) return;
    this.isOffered = true;
    send({ kind: "has_parts" });
  }

  answer(turn: number, send: Send): void {
    const kept = this.recent.find((it) => it.turn === turn);
    if (kept) send(kept);
  }
}

function checkNames(names: string[]): string[] {
  if (names.length > PARTS_MAX) throw new RangeError(`a state may have at most ${PARTS_MAX} parts`);
  if (names.some((it) => it === "" || new TextEncoder().encode(it).length > PART_NAME_BYTES_MAX)) {
    throw new RangeError(`a part's name must have 1 to ${PART_NAME_BYTES_MAX} bytes`);
  }
  if (new Set(names).size < names.length) throw new RangeError("two parts have the same name");
  return names;
}
