// The user's API key. It is kept in session storage, so it is forgotten when the tab closes.

import { unwrapped } from "./pasted.js";

const KEY_ITEM = "ironfield-key";

/** Why the last key was dropped, unless the user signed out. */
export let keyProblem: Error | undefined;

export function storedKey(): string | null {
  return sessionStorage.getItem(KEY_ITEM);
}

export function setKey(key: string): void {
  sessionStorage.setItem(KEY_ITEM, key);
  dispatchEvent(new Event("keychange"));
}

export function dropKey(problem?: Error): void {
  keyProblem = problem;
  // Players' passes go with it.
  sessionStorage.clear();
  dispatchEvent(new Event("keychange"));
}

export const KEY_REFUSED = new Error("That key was refused.");

export function parseKey(pasted: string): string | Error {
  const key = unwrapped(pasted);
  const odd = /[^!-~]/u.exec(key);
  return odd ? new Error(`A key cannot contain “${odd[0]}”.`) : key;
}

/** Takes the key out of a `#key=` link, so that it stays out of screenshots and shared links. */
export function adoptKeyFromLink(): void {
  const given = new URLSearchParams(location.hash.slice(1)).get("key");
  if (given === null) return;
  history.replaceState(null, "", "#/");
  const key = parseKey(given);
  if (key instanceof Error) dropKey(key);
  else setKey(key);
}
