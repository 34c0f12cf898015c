// Sends API requests, with the user's key, to the server that served the console.

import { storedKey } from "./key.js";

/** The timeout of a request. Without one, a request to a frozen host would never finish. */
const ANSWER_MS_MAX = { GET: 10_000, POST: 30_000 };

type Headers = Record<string, string>;

export class ApiError extends Error {
  /** When one node cannot reach another, the server's message goes on with the whole chain of causes. */
  readonly causes?: string;

  constructor(
    readonly status: number,
    message: string,
  ) {
    const chain = /^(.*? does not answer|.*?(?=: .*\(os error \d+\))): (.*)/s.exec(message);
    super(chain ? `${chain[1]}.` : message);
    this.causes = chain?.[2]!.replace(/ \(os error \d+\)/g, "");
  }

  /** Whether the same request may succeed later. */
  get mayPass(): boolean {
    return this.status === 0 || this.status === 429 || this.status >= 500;
  }
}

export async function get<T>(path: string, query: Record<string, string> = {}): Promise<T> {
  const given = new URLSearchParams(Object.entries(query).filter(([, value]) => value !== ""));
  return (await request("GET", given.size > 0 ? `${path}?${given}` : path)).json();
}

export async function post<T>(path: string, body: object = {}, headers: Headers = {}): Promise<T> {
  const text = await (await request("POST", path, JSON.stringify(body), headers)).text();
  return JSON.parse(text || "null");
}

/** Has something done once: until this succeeds, the same request has the same idempotency key. */
export async function create<T>(path: string, body: object, occasion = ""): Promise<T> {
  const item = `ironfield-create-${path}-${occasion}-${JSON.stringify(body)}`;
  const key = sessionStorage.getItem(item) ?? crypto.getRandomValues(new Uint32Array(4)).join("-");
  sessionStorage.setItem(item, key);
  const created = await post<T>(path, body, { "idempotency-key": key });
  sessionStorage.removeItem(item);
  return created;
}

export async function download(path: string): Promise<Uint8Array<ArrayBuffer>> {
  return new Uint8Array(await (await request("GET", path)).arrayBuffer());
}

/** Has the browser save a download as a file of this name. */
export async function saveAs(path: string, name: string): Promise<void> {
  const href = URL.createObjectURL(new Blob([await download(path)]));
  Object.assign(document.createElement("a"), { href, download: name }).click();
  URL.revokeObjectURL(href);
}

/** Throws unless the server accepts `key`. */
export async function checkKey(key: string): Promise<void> {
  await request("GET", "/v1/cluster", undefined, { authorization: `Bearer ${key}` });
}

async function request(
  method: "GET" | "POST",
  path: string,
  body?: string,
  more: Headers = {},
): Promise<Response> {
  const headers = {
    authorization: `Bearer ${storedKey()}`,
    "content-type": "application/json",
    ...more,
  };
  const timeout = new AbortController();
  const timer = setTimeout(() => timeout.abort(), ANSWER_MS_MAX[method]);
  const response = await fetch(path, { method, headers, body, signal: timeout.signal })
    .catch(() => Promise.reject(new ApiError(0, "The server does not answer.")))
    .finally(() => clearTimeout(timer));
  if (response.ok) return response;
  const problem = await response.json().catch(() => ({ message: response.statusText }));
  throw new ApiError(response.status, problem.message);
}
