// A viewer's requests to the caches of its pass: one at a time, and again or elsewhere if one fails.
//
// Now and then it asks another cache for the head, as a *trial*, and moves there if the answer is
// better. A trial that fails counts for nothing.

import { concatBytes } from "@noble/hashes/utils.js";
import { CHECKSUM_BYTES, CONTENTS_BYTES_MAX, nameOf, type File } from "./broadcast.js";

/** A function that makes an HTTP GET, as the global `fetch` does. */
export type Fetch = (url: string, options: { signal: AbortSignal }) => Promise<Response>;

/** How long a cache may be silent. Each failure in a row adds as much again. */
const PATIENCE_MS = 4000;
/** The wait after a failure. It doubles with each one in a row. */
const RETRY_AFTER_MS = 125;
const GROWTHS_MAX = 4;
/** How long after leaving the pass's first cache a viewer tries it again. */
const RETURN_AFTER_MS = 120_000;
/** How long that trial may take. The viewer's reserve of turns outlasts it. */
const RETURN_PATIENCE_MS = 1500;
/** A head that has stood still for this long means a pause, or a cache whose origins hang. */
const STUCK_AFTER_MS = 5000;
/** A viewer moves to the next cache after this many failures in a row. */
const TRIES_PER_CACHE = 2;
/** One origin may have an old key or a wrong clock, so no fewer refusals in a row are final. */
const REFUSALS_MIN = 4;

export type Outcome = { status: number; body: Uint8Array } | Error;

interface Awaited {
  file: File;
  heardAt: number;
  aborter: AbortController;
}

interface Trial {
  cache: number;
  patienceMs: number;
  /** How far its head must at least be ahead of the newest so far. */
  bar: number;
}

export class Caches {
  lastError: Error | null = null;
  private urls: string[] = [];
  private folder = "";
  private inUse = 0;
  private returnAt = 0;
  /** When the head counts as stuck, unless it moves first, and how often it has. */
  private stuckAt = 0;
  private timesStuck = 0;
  /** The trial that is under way. */
  private trial: Trial | null = null;
  private retryAt = 0;
  private awaited: Awaited | null = null;
  /**
   * How many requests in a row have failed, and how many of the last ones were refused for good.
   * The head may keep failing while the other files work, or the other way round.
   */
  private readonly setbacks = {
    head: { failures: 0, refusals: 0 },
    others: { failures: 0, refusals: 0 },
  };

  constructor(
    private readonly get: Fetch,
    private readonly settle: (file: File, outcome: Outcome) => void,
  ) {}

  /** Whether so many requests in a row have failed that the game should be told. */
  get isFailing(): boolean {
    return Object.values(this.setbacks).some(({ failures }) => failures >= 3);
  }

  /** Takes each cache's URL, and the path of the match's folder. */
  renew(urls: string[], folder: string): void {
    this.inUse = Math.max(urls.indexOf(this.urls[this.inUse] ?? ""), 0);
    [this.urls, this.folder, this.trial, this.retryAt, this.returnAt] = [urls, folder, null, 0, 0];
    for (const setbacks of Object.values(this.setbacks)) setbacks.refusals = 0;
  }

  abandon(): void {
    this.finish();
    this.trial = null;
  }

  private finish(): void {
    this.awaited?.aborter.abort();
    this.awaited = null;
  }

  /** Gives up a request that has gone silent, and returns whether another can be made. */
  tick(now: number): boolean {
    if (!this.awaited) return now >= this.retryAt;
    const { file, heardAt } = this.awaited;
    const growths = Math.min(this.setbacksOf(file).failures, GROWTHS_MAX);
    if (now - heardAt > (this.trial?.patienceMs ?? PATIENCE_MS * (1 + growths))) {
      this.finish();
      this.settle(file, new Error("the cache is silent"));
    }
    return false;
  }

  fetch(now: number, file: File): void {
    const url = this.urls[this.trial?.cache ?? this.inUse];
    const awaited = (this.awaited = { file, heardAt: now, aborter: new AbortController() });
    void this.download(`${url}${this.folder}/${nameOf(file)}`, awaited)
      .catch((error: Error) => error)
      .then((outcome) => {
        if (this.awaited !== awaited) return;
        this.finish();
        this.settle(file, outcome);
      });
  }

  succeeded(file: File): void {
    Object.assign(this.setbacksOf(file), { failures: 0, refusals: 0 });
  }

  /** Begins a trial if one is due. */
  beginTrial(now: number): void {
    const others = this.urls.length - 1;
    if (this.awaited) return;
    if (this.inUse !== 0 && now >= this.returnAt) {
      this.returnAt = now + RETURN_AFTER_MS;
      this.trial = { cache: 0, patienceMs: RETURN_PATIENCE_MS, bar: 0 };
    } else if (others > 0 && now >= this.stuckAt) {
      const cache = (this.inUse + 1 + (this.timesStuck++ % others)) % this.urls.length;
      this.stuckAt = now + STUCK_AFTER_MS;
      this.trial = { cache, patienceMs: PATIENCE_MS, bar: 1 };
    }
    if (this.trial) this.fetch(now, { kind: "head" });
  }

  /** Notes how far a head that has just come is `ahead` of the newest before it. */
  headCame(now: number, ahead: number): void {
    if (ahead > 0) [this.stuckAt, this.timesStuck] = [now + STUCK_AFTER_MS, 0];
    if (this.trial && ahead >= this.trial.bar) this.moveTo(now, this.trial.cache);
    this.trial = null;
  }

  private moveTo(now: number, cache: number): void {
    [this.inUse, this.returnAt] = [cache % this.urls.length, now + RETURN_AFTER_MS];
  }

  /** Returns whether every cache has now refused the viewer for good. */
  failed(now: number, file: File, cause: Error, isRefused: boolean): boolean {
    if (this.trial) {
      this.trial = null;
      return false;
    }
    const setbacks = this.setbacksOf(file);
    const wait = RETRY_AFTER_MS * 2 ** Math.min(setbacks.failures++, GROWTHS_MAX);
    this.retryAt = now + wait * (1 + Math.random());
    this.lastError = new Error(`${nameOf(file)}: ${cause.message}`, { cause });
    if (setbacks.failures % TRIES_PER_CACHE === 0) this.moveTo(now, this.inUse + 1);
    setbacks.refusals = isRefused ? setbacks.refusals + 1 : 0;
    return setbacks.refusals >= Math.max(REFUSALS_MIN, TRIES_PER_CACHE * this.urls.length);
  }

  private setbacksOf(file: File) {
    return file.kind === "head" ? this.setbacks.head : this.setbacks.others;
  }

  private async download(url: string, awaited: Awaited): Promise<Outcome> {
    // A browser's `fetch` refuses to be called as another object's method.
    const { get } = this;
    const { status, body } = await get(url, { signal: awaited.aborter.signal });
    const [reader, pieces] = [body?.getReader(), [] as Uint8Array[]];
    for (let len = 0, piece; (piece = (await reader?.read())?.value);) {
      len += piece.length;
      if (len > CONTENTS_BYTES_MAX + CHECKSUM_BYTES) throw new Error("the response is too long");
      pieces.push(piece);
      awaited.heardAt = performance.now();
    }
    return { status, body: concatBytes(...pieces) };
  }
}
