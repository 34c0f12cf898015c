// The files of a broadcast, which is a match over HTTP. docs/broadcast.md has their layouts.

import { blake3 } from "@noble/hashes/blake3.js";
import { bytesToHex, utf8ToBytes } from "@noble/hashes/utils.js";
import { readSnapshotHeader, type SnapshotHeader } from "./messages.js";
import { equalBytes, Malformed, Reader } from "./postcard.js";

export const CHUNK_TURNS_MAX = 1 << 14;
export const CONTENTS_BYTES_MAX = 1 << 20;
export const CHECKSUM_BYTES = 8;

export type File =
  | { kind: "head" | "offer" | "spec" }
  | { kind: "turns"; first: number; count: number }
  | { kind: "part"; offer: Offer; index: number };

const STAGES = ["live", "ended", "cut_off"] as const;
export type Stage = (typeof STAGES)[number];

export interface Head {
  turns: number;
  stage: Stage;
  /** The turns of the snapshots that have been withdrawn. The archive does not know them. */
  withdrawn: number[] | null;
}

/** The newest snapshot that a spectator may have. */
export interface Offer {
  header: SnapshotHeader;
  name: string;
}

/** The longest chunk that begins at `first` and has at most `countMax` turns. */
export function longestChunk(first: number, countMax: number): File | null {
  let count = CHUNK_TURNS_MAX;
  while (count >= 1 && (count > countMax || first % count !== 0)) count /= 2;
  return count >= 1 ? { kind: "turns", first, count } : null;
}

export function nameOf(file: File): string {
  if (file.kind === "turns") return `turns-${file.first}-${file.count}.bin`;
  if (file.kind !== "part") return `${file.kind}.bin`;
  return `snapshot-${file.offer.header.claim.turn}-${file.offer.name}-${file.index}.bin`;
}

export function checksum(matchId: string, name: string, contents: Uint8Array): Uint8Array {
  const hasher = blake3.create({ dkLen: CHECKSUM_BYTES });
  return hasher
    .update(utf8ToBytes(`${matchId}/${name}`))
    .update(contents)
    .digest();
}

/** What comes before the checksum in `body`. It throws unless that is this file, whole. */
export function contentsOf(matchId: string, file: File, body: Uint8Array): Reader {
  const contents = body.subarray(0, -CHECKSUM_BYTES);
  if (!equalBytes(checksum(matchId, nameOf(file), contents), body.subarray(-CHECKSUM_BYTES))) {
    throw new Malformed("a wrong checksum");
  }
  return new Reader(contents);
}

export function readHead(from: Reader): Head {
  return {
    turns: from.u32(),
    stage: from.oneOf(STAGES),
    withdrawn: from.option(() => from.list(() => from.u32())),
  };
}

export function readOffer(from: Reader): Offer | null {
  return from.option(() => ({
    header: readSnapshotHeader(from),
    name: bytesToHex(from.fixed(32)),
  }));
}
