import { useEffect, useState } from "preact/hooks";

export interface Fetched<T> {
  /** The last successful response, which is kept when a later request fails. */
  value?: T;
  error?: Error;
}

/**
 * Loads a value when `deps` change, and again `everyMs` after each response, so that requests never
 * pile up.
 */
export function useFetched<T>(
  load: () => Promise<T>,
  deps: unknown[],
  everyMs?: number,
): Fetched<T> {
  const [fetched, setFetched] = useState<Fetched<T>>({});
  useEffect(() => {
    let wanted = true;
    let timer: number | undefined;
    const run = async () => {
      const update = await load().then(
        (value) => ({ value, error: undefined }),
        (error: Error) => ({ error }),
      );
      if (!wanted) return;
      setFetched((old) => ({ ...old, ...update }));
      if (everyMs !== undefined) timer = window.setTimeout(run, everyMs);
    };
    void run();
    return () => {
      wanted = false;
      clearTimeout(timer);
    };
  }, deps);
  return fetched;
}

/** Reads a value again whenever the window gets `event`. */
export function useWindowValue<T>(event: string, read: () => T): T {
  const [value, setValue] = useState(read);
  useEffect(() => {
    const update = () => setValue(read());
    addEventListener(event, update);
    return () => removeEventListener(event, update);
  }, [event]);
  return value;
}

/** Calls `tick` and renders again at this interval, for state that changes outside the page. */
export function useTicks(everyMs: number, tick?: () => void): void {
  const [, setCount] = useState(0);
  useEffect(() => {
    const timer = setInterval(() => {
      tick?.();
      setCount((count) => count + 1);
    }, everyMs);
    return () => clearInterval(timer);
  }, [everyMs]);
}

/** Reads a parameter from the URL's fragment, such as `search` in `#/matches?search=final`. */
export function pageParameter(name: string): string {
  return new URLSearchParams(location.hash.split("?")[1]).get(name) ?? "";
}
