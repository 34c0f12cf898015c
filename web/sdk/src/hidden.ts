// A clock for a hidden tab. A browser gives a hidden page no animation frames, and slows its timers
// to one a minute. It does not slow a worker's timers, or the messages that a worker sends.

/** The worker answers each message after 20 ms, so ticks never pile up behind a busy page. */
const WORKER_SOURCE = "onmessage = () => setTimeout(() => postMessage(0), 20)";

const ticks = new Set<() => void>();
let worker: Worker | null = null;

/**
 * Calls `tick` about 50 times a second while the page is hidden, and returns a function that stops
 * that. Outside a page it does nothing.
 *
 * A `Client` and a `Runner` already keep going. Use this for whatever else your frame loop must go
 * on doing, such as reading notices and calling `finishWith`.
 */
export function whileHidden(tick: () => void): () => void {
  if (typeof document === "undefined") return () => {};
  ticks.add(tick);
  document.addEventListener("visibilitychange", startOrStopWorker);
  startOrStopWorker();
  return () => {
    ticks.delete(tick);
    startOrStopWorker();
  };
}

/** The same, but only while something else keeps `tick`. A game may just drop a match that it has left. */
export function whileHiddenAndKept(tick: WeakRef<() => void>): () => void {
  const stop = whileHidden(() => (tick.deref() ?? stop)());
  return stop;
}

function startOrStopWorker(): void {
  if (document.hidden && ticks.size > 0) {
    worker ??= startWorker();
  } else {
    worker?.terminate();
    worker = null;
  }
}

/** Returns `null` if the page's Content Security Policy refuses the worker at once. */
function startWorker(): Worker | null {
  const url = URL.createObjectURL(new Blob([WORKER_SOURCE], { type: "text/javascript" }));
  try {
    const started = new Worker(url);
    started.onmessage = () => {
      started.postMessage(0);
      // Each is a task of its own, so that one which throws does not hold up the others.
      for (const tick of ticks) queueMicrotask(() => ticks.has(tick) && tick());
    };
    started.postMessage(0);
    return started;
  } catch (error) {
    console.warn("Ironfield cannot play on while this tab is hidden:", error);
    return null;
  } finally {
    URL.revokeObjectURL(url);
  }
}
