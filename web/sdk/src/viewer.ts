// The part of a session that watches a broadcast. It takes the place of the connection to an edge,
// and hands turns and snapshots to the same checks.

import { CHUNK_TURNS_MAX, CONTENTS_BYTES_MAX, contentsOf, longestChunk } from "./broadcast.js";
import { readHead, readOffer, type File, type Head, type Offer, type Stage } from "./broadcast.js";
import { Caches, type Fetch, type Outcome } from "./caches.js";
import type { Failure } from "./notice.js";
import { Pacing, reserve } from "./pacing.js";
import { Malformed, type Reader } from "./postcard.js";
import type { Session } from "./session.js";
import { readSpec, type MatchSpec } from "./spec.js";
import { parseTurn } from "./turn.js";

const HEAD_EVERY_MS = 1000;
/** After this many failures to get a snapshot's next part, the viewer plays from the seed. */
const PART_FAILURES_MAX = 8;

const REFUSALS: Partial<Record<number, Failure["why"]>> = {
  401: "expired_ticket",
  403: "bad_ticket",
  409: "turns_lost",
  410: "no_such_match",
};

export class Viewer {
  readonly caches: Caches;
  private headDue = 0;
  /** This is `null` until the first head. */
  private stage: Stage | null = null;
  private readonly withdrawn = new Set<number>();
  /** Whether a head has listed the withdrawals up to the match's end. */
  private knowsAllWithdrawals = false;
  /** The snapshot that is being downloaded. It is stale if a part has failed since its offer. */
  private download: { offer: Offer; index: number; isStale: boolean } | null = null;
  private partFailures = 0;
  /** The most turns to ask for at once. */
  private countMax = CHUNK_TURNS_MAX;
  private isInterrupted = false;
  private pacing = new Pacing();

  constructor(
    private readonly session: Session,
    private readonly matchId: string,
    private readonly isPaced: boolean,
    fetch: Fetch,
  ) {
    this.caches = new Caches(fetch, (file, outcome) =>
      this.settle(performance.now(), file, outcome),
    );
  }

  renew(ticket: string, caches: string[]): void {
    const folder = `/v1/broadcasts/${this.matchId}/${ticket}`;
    this.caches.renew(
      caches.map((url) => url.replace(/\/+$/, "")),
      folder,
    );
  }

  /** When to play the turn that has just come. */
  release(now: number, spec: MatchSpec, turn: number): number {
    if (!this.isPaced) return now;
    this.session.stream.playback.isPaced = true;
    const behind = Math.max(this.session.head - turn - 1, 0);
    return this.pacing.release(now, spec, behind, this.stage === "live");
  }

  tick(now: number): void {
    const { caches, session } = this;
    if (session.stage !== "receiving") return;
    if (caches.isFailing !== this.isInterrupted) {
      this.isInterrupted = caches.isFailing;
      if (this.isInterrupted) session.notify({ kind: "interrupted" });
      else if (session.spec) this.welcome();
    }
    if (!caches.tick(now)) return;
    const file: File | null = now >= this.headDue ? { kind: "head" } : this.fileNeeded();
    if (file) caches.fetch(now, file);
  }

  /** The next file to fetch, apart from the head. */
  private fileNeeded(): File | null {
    const { spec, stream, head } = this.session;
    if (stream.playback.isFull) return null;
    if (!spec) return { kind: "spec" };
    if (stream.isFlowing) {
      return longestChunk(stream.received, Math.min(this.countMax, head - stream.received));
    }
    const download = stream.isDownloading ? this.download : null;
    return download && !download.isStale ? { kind: "part", ...download } : { kind: "offer" };
  }

  private settle(now: number, file: File, outcome: Outcome): void {
    const error =
      outcome instanceof Error ? outcome : this.read(file, outcome.status, outcome.body);
    if (error) {
      const status = outcome instanceof Error ? 0 : outcome.status;
      // A cache may keep a bad copy of a chunk, but its halves are other files.
      if (file.kind === "turns" && [200, 404].includes(status))
        this.countMax = Math.ceil(file.count / 2);
      if (file.kind === "part" && this.download) {
        this.download.isStale = true;
        this.partFailures++;
      }
      const refusal = REFUSALS[status];
      const isFinal = this.caches.failed(now, file, error, refusal !== undefined);
      if (refusal && isFinal) this.session.fail(refusal);
    } else {
      this.caches.succeeded(file);
      if (this.session.stage === "receiving" && !this.fileNeeded()) this.caches.beginTrial(now);
    }
    this.tick(now);
  }

  /** Returns the reason why the response is of no use, if it is of none. */
  private read(file: File, status: number, body: Uint8Array): Error | null {
    if (status !== 200) return new Error(`the status is ${status}`);
    const { session } = this;
    try {
      this.readContents(file, contentsOf(this.matchId, file, body));
    } catch (error) {
      if (error instanceof Malformed) return error;
      throw error;
    }
    const { stream, head } = session;
    if (head === 0 || stream.start.kind === "turn") this.readOffer(null);
    if (stream.received >= head && session.stage === "receiving") {
      if (this.stage === "cut_off") session.cutOff(head);
      // The last turn ends the session, so this one has had turns that the match has lost.
      if (this.stage === "ended") session.fail("broken_chain");
    }
    return null;
  }

  private readContents(file: File, from: Reader): void {
    const { session } = this;
    switch (file.kind) {
      case "head":
        return this.readHead(from.finish(readHead(from)));
      case "spec":
        [session.spec, this.isInterrupted] = [from.finish(readSpec(from)), false];
        return this.welcome();
      case "offer":
        return this.readOffer(from.finish(readOffer(from)));
      case "part": {
        const bad = session.stream.chunk(from.fixed(from.remaining));
        if (this.download) this.download.index++;
        this.partFailures = 0;
        if (bad !== null) session.reject(bad);
        return;
      }
      case "turns":
        return this.readTurns(file.first, file.count, from);
    }
  }

  private welcome(): void {
    this.session.notify({ kind: "connected", node: 0, again: this.session.welcomes++ > 0 });
  }

  /** Whether the match went to the archive unseen, so that any snapshot may have been withdrawn. */
  private get hasMissedTheEnd(): boolean {
    return this.stage !== "live" && !this.knowsAllWithdrawals;
  }

  /** Heads come from many origins through many caches, so this one may be older than the last. */
  private readHead({ turns, stage, withdrawn }: Head): void {
    const { session } = this;
    const byStage = Number(stage !== "live") - Number(this.stage !== "live");
    this.caches.headCame(
      performance.now(),
      this.stage === null ? 1 : byStage || turns - session.head,
    );
    if (stage !== "live" || (this.stage ?? stage) === stage) {
      session.head = stage === "live" ? Math.max(session.head, turns) : turns;
      this.stage = stage;
    }
    this.headDue = performance.now() + HEAD_EVERY_MS;
    this.knowsAllWithdrawals ||= stage !== "live" && withdrawn !== null;
    withdrawn?.forEach((turn) => this.withdrawn.add(turn));
    const isVoid = (turn: number) => this.withdrawn.has(turn) || this.hasMissedTheEnd;
    if (this.download && isVoid(this.download.offer.header.claim.turn)) this.download = null;
    const loaded = session.stream.playback.snapshotTurn;
    if (loaded !== null && isVoid(loaded)) session.reject(loaded, Infinity);
  }

  private readOffer(offer: Offer | null): void {
    const { spec, stream, head } = this.session;
    if (!spec || stream.isFlowing) return;
    this.pacing = new Pacing();
    const kept = this.isPaced && this.stage === "live" ? reserve(spec) : 0;
    stream.playback.goal = Math.max(head - kept, 0);
    const before = stream.start.kind === "snapshot" ? stream.start.before : 0;
    const isWanted = this.partFailures < PART_FAILURES_MAX && !this.hasMissedTheEnd;
    const isUsable = offer !== null && offer.header.claim.turn < before && isWanted;
    if (this.session.declineIfOld(isUsable ? offer.header.claim.turn : null)) return;
    if (!isUsable) return stream.beginFromSeed(spec);
    const { turn } = offer.header.claim;
    if (this.withdrawn.has(turn)) throw new Malformed("the offer of a withdrawn snapshot");
    const begun = stream.isDownloading ? this.download : null;
    if (begun?.offer.name === offer.name && begun.offer.header.claim.turn === turn) {
      begun.isStale = false;
      return;
    }
    this.download = { offer, index: 0, isStale: false };
    if (!stream.header(offer.header, spec)) this.session.reject(turn);
  }

  private readTurns(first: number, count: number, from: Reader): void {
    const { session } = this;
    if (from.remaining === 0 && count > 1) {
      this.countMax = count / 2;
      return;
    }
    if (from.remaining <= CONTENTS_BYTES_MAX / 4) {
      this.countMax = Math.min(2 * this.countMax, CHUNK_TURNS_MAX);
    }
    for (let next = first; next < first + count; next++) {
      const turn = parseTurn(from.bytes());
      if (!session.spec || session.stream.received !== next) {
        throw new Malformed("a turn that is out of place");
      }
      session.readTurn(turn, session.spec);
    }
  }
}
