// The verified stream of a match: an optional snapshot, and then turns. A turn is accepted only if
// it continues the hash chain. If a snapshot turns out to be wrong, the client starts a new stream.

import type { SnapshotHeader, Start, Welcome } from "./messages.js";
import { packedLenMax, unpack } from "./packing.js";
import { Playback } from "./playback.js";
import { Malformed } from "./postcard.js";
import type { MatchSpec } from "./spec.js";
import { follows, genesis, type Turn } from "./turn.js";

export class Stream {
  readonly playback = new Playback();
  /**
   * The next turn's number, and the hash chain's value at the turn before it. This is `null` until
   * the edge has shown whether it starts with a snapshot or with turn 0.
   */
  private position: { next: number; link: bigint } | null = null;
  private download: { header: SnapshotHeader; packed: Uint8Array; len: number } | null = null;

  constructor(private readonly origin: Start) {}

  get isFlowing(): boolean {
    return this.position !== null;
  }

  get isDownloading(): boolean {
    return this.download !== null;
  }

  /** The number of the next turn to arrive. */
  get received(): number {
    return this.position?.next ?? 0;
  }

  /** The link of the last turn that has arrived, if any has. */
  get link(): bigint | null {
    return this.position?.next ? this.position.link : null;
  }

  /** Where a new connection should ask to start. */
  get start(): Start {
    return this.position ? { kind: "turn", turn: this.position.next } : this.origin;
  }

  welcomed({ spec, head }: Welcome): void {
    if (this.position) return;
    [this.download, this.playback.goal] = [null, head];
    // A match that has no turns yet waits for `ready`, so the game must begin without one.
    if (head === 0 || this.origin.kind === "turn") this.beginFromSeed(spec);
  }

  /** Starts downloading a snapshot. Returns false if its header is over the match's size limit. */
  header(header: SnapshotHeader, spec: MatchSpec): boolean {
    const { origin } = this;
    if (this.position || origin.kind !== "snapshot" || header.claim.turn >= origin.before) {
      throw new Malformed("a snapshot that was not asked for");
    }
    const max = spec.snapshotBytesMax;
    if (header.claim.len > max || header.packedLen > packedLenMax(max)) return false;
    this.download = { header, packed: new Uint8Array(header.packedLen), len: 0 };
    return true;
  }

  /** Adds a chunk to the download. If that completes an invalid snapshot, returns its turn. */
  chunk(bytes: Uint8Array): number | null {
    const { download } = this;
    if (!download) throw new Malformed("a chunk that is part of no snapshot");
    if (download.len + bytes.length > download.packed.length) return download.header.claim.turn;
    download.packed.set(bytes, download.len);
    download.len += bytes.length;
    if (download.len < download.packed.length) return null;
    this.download = null;
    const { claim, link } = download.header;
    const state = unpack(claim, download.packed);
    if (!state) return claim.turn;
    this.position = { next: claim.turn + 1, link };
    this.playback.restore(claim, state);
    return null;
  }

  /** Checks `turn` against the hash chain, and advances the stream if it is the next one. */
  turn(turn: Turn, spec: MatchSpec): "next" | "repeat" | "broken" {
    if (!this.position && turn.number === 0) this.beginFromSeed(spec);
    if (!this.position) throw new Malformed("a turn with nothing to play it on");
    const { next, link } = this.position;
    if (turn.number < next) return "repeat";
    if (turn.number > next || !follows(turn, link)) return "broken";
    this.position = { next: next + 1, link: turn.link };
    return "next";
  }

  beginFromSeed(spec: MatchSpec): void {
    [this.position, this.download] = [{ next: 0, link: genesis(spec) }, null];
    this.playback.begin(spec);
  }
}
