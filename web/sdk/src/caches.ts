// A viewer's requests to the caches of its pass: one at a time, and again or elsewhere if one fails.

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

export type Outcome = { status: number; body: Uint8Array } | Error;

interface Awaited {
  file: File;
  heardAt: number;
  aborter: AbortController;
}

export class Caches {
  lastError: Error | null = null;
  private folders: string[] = [];
  private inUse = 0;
  private returnAt = 0;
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

  /** Takes the URL of the match's folder at each cache. */
  renew(folders: string[]): void {
    [this.folders, this.inUse, this.retryAt] = [folders, 0, 0];
    for (const setbacks of Object.values(this.setbacks)) setbacks.refusals = 0;
  }

  abandon(): void {
    this.awaited?.aborter.abort();
    this.awaited = null;
  }

  /** Gives up a request that has gone silent, and returns whether another can be made. */
  tick(now: number): boolean {
    if (!this.awaited) return now >= this.retryAt;
    const { file, heardAt } = this.awaited;
    if (now - heardAt > PATIENCE_MS * (1 + Math.min(this.setbacksOf(file).failures, GROWTHS_MAX))) {
      this.abandon();
      this.settle(file, new Error("the cache is silent"));
    }
    return false;
  }

  fetch(now: number, file: File): void {
    if (now >= this.returnAt) this.inUse = 0;
    const awaited = (this.awaited = { file, heardAt: now, aborter: new AbortController() });
    void this.download(`${this.folders[this.inUse]}/${nameOf(file)}`, awaited)
      .catch((error: Error) => error)
      .then((outcome) => {
        if (this.awaited !== awaited) return;
        this.abandon();
        this.settle(file, outcome);
      });
  }

  succeeded(file: File): void {
    Object.assign(this.setbacksOf(file), { failures: 0, refusals: 0 });
  }

  /** Returns how many requests in a row have been refused for good. */
  failed(now: number, file: File, cause: Error, isRefused: boolean): number {
    const setbacks = this.setbacksOf(file);
    const wait = RETRY_AFTER_MS * 2 ** Math.min(setbacks.failures++, GROWTHS_MAX);
    this.retryAt = now + wait * (1 + Math.random());
    this.lastError = new Error(`${nameOf(file)}: ${cause.message}`, { cause });
    if (setbacks.failures % 2 === 0) {
      [this.inUse, this.returnAt] = [(this.inUse + 1) % this.folders.length, now + RETURN_AFTER_MS];
    }
    return (setbacks.refusals = isRefused ? setbacks.refusals + 1 : 0);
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
