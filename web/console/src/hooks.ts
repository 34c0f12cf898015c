import { useEffect, useState } from "preact/hooks";
import { ApiError } from "./api.js";

const RETRY_MS = 2000;

export interface Fetched<T> {
  /** The last successful response, which is kept when a later request fails. */
  value?: T;
  /** When that response came, in Unix milliseconds. */
  at?: number;
  error?: Error;
}

/**
 * Loads a value when `deps` change, and again `everyMs` after each response, so that requests never
 * pile up. A value that is needed only once is asked for again while the servers fail to give it.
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
        (value) => ({ value, at: Date.now(), error: undefined }),
        (error: Error) => ({ error }),
      );
      if (!wanted) return;
      setFetched((old) => ({ ...old, ...update }));
      const mayPass = update.error instanceof ApiError && update.error.mayPass;
      if (everyMs !== undefined || mayPass) timer = window.setTimeout(run, everyMs ?? RETRY_MS);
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
    // An event may have come between the first render and this effect.
    update();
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

/**
 * The parameters in the URL's fragment, such as `search` in `#/matches?search=final`, and a function
 * that changes some. A page that keeps its state there has it again after Back or a reload.
 */
export function usePageParameters(): [URLSearchParams, (changes: Record<string, string>) => void] {
  const [, setCount] = useState(0);
  const read = () => new URLSearchParams(location.hash.split("?")[1]);
  useEffect(() => {
    const update = () => setCount((count) => count + 1);
    addEventListener("hashchange", update);
    return () => removeEventListener("hashchange", update);
  }, []);
  const change = (changes: Record<string, string>) => {
    const all = Object.entries({ ...Object.fromEntries(read()), ...changes });
    const query = new URLSearchParams(all.filter(([, value]) => value !== ""));
    history.replaceState(null, "", `${location.hash.split("?")[0]}?${query}`);
    setCount((count) => count + 1);
  };
  return [read(), change];
}

/** Whether `value` has stayed the same for this long. */
export function useUnchangedFor(value: unknown, ms: number): boolean {
  const [old, setOld] = useState<{ value: unknown }>();
  useEffect(() => {
    const timer = setTimeout(() => setOld({ value }), ms);
    return () => clearTimeout(timer);
  }, [value]);
  return old !== undefined && old.value === value;
}

const TYPING_MS = 250;

/** A text as it was when its typing last paused. */
export function useSettled(text: string): string {
  const [settled, setSettled] = useState(text);
  useEffect(() => {
    const timer = setTimeout(() => setSettled(text), TYPING_MS);
    return () => clearTimeout(timer);
  }, [text]);
  return settled;
}
