// Real `ironfield` processes on free ports and in a temporary folder, gone when the test ends.

import { execFileSync, spawn, type ChildProcess } from "node:child_process";
import { randomInt, randomUUID } from "node:crypto";
import { once } from "node:events";
import { closeSync, mkdirSync, mkdtempSync, openSync, readFileSync, rmSync } from "node:fs";
import http from "node:http";
import https from "node:https";
import { createServer, type ListenOptions, type Server } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { buffer } from "node:stream/consumers";
import type { TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import type { MatchStatus } from "../../console/src/wire.js";

/**
 * The timeout of every wait. It is long enough that only a hang reaches it, however slow the
 * machine.
 */
export const TIMEOUT_MS = 60_000;

/** How much of each host's log a test prints if it fails. */
const LOG_LINES_SHOWN = 60;

const ROOT = fileURLToPath(new URL("../../..", import.meta.url));

/** The path of a debug build of one of this checkout's Rust programs or examples. */
export function program(name: string): string {
  // These are the targets that `cargo test` has built, if it ran first.
  const args = ["build", "--quiet", "--workspace", "--bins", "--examples"];
  const messages = execFileSync("cargo", [...args, "--message-format=json-render-diagnostics"], {
    cwd: ROOT,
    encoding: "utf8",
    maxBuffer: Infinity,
  });
  const built = messages
    .trim()
    .split("\n")
    .map((line) => JSON.parse(line));
  return built.find(({ executable, target }) => executable && target.name === name).executable;
}

/** Asks until the answer is truthy. */
export async function until<T>(what: string, ask: () => T | Promise<T>): Promise<NonNullable<T>> {
  for (const deadline = Date.now() + TIMEOUT_MS; Date.now() < deadline; await sleep(20)) {
    const answer = await ask();
    if (answer) return answer;
  }
  throw new Error(`gave up waiting until ${what}`);
}

export class Api {
  constructor(
    readonly url: string,
    readonly key: string,
    readonly ca?: Buffer,
    private readonly agent: http.Agent | false = false,
  ) {}

  /** Asks until there is an answer. The key keeps a repeated request from making a second match. */
  async bytes(path: string, body?: object): Promise<Buffer> {
    const key = randomUUID();
    const answer = await until(`${path} is answered`, async () => {
      const answer = await this.request(path, key, body).catch(() => null);
      return answer?.status === 503 ? null : answer;
    });
    if (answer.status >= 300) throw new Error(`${path}: ${answer.status} ${answer.bytes}`);
    return answer.bytes;
  }

  async json<T>(path: string, body?: object): Promise<T> {
    return JSON.parse((await this.bytes(path, body)).toString());
  }

  match(id: string): Promise<MatchStatus> {
    return this.json(`/v1/matches/${id}`);
  }

  private async request(path: string, idempotencyKey: string, body?: object) {
    const headers = {
      authorization: `Bearer ${this.key}`,
      "content-type": "application/json",
      "idempotency-key": idempotencyKey,
    };
    const options = { method: body ? "POST" : "GET", headers, ca: this.ca, agent: this.agent };
    const request = (this.ca ? https : http).request(this.url + path, options);
    const [response] = await once(request.end(body && JSON.stringify(body)), "response");
    return { status: response.statusCode as number, bytes: await buffer(response) };
  }
}

export interface Host {
  id: number;
  api: Api;
  process: ChildProcess;
  /** Returns the cluster's API key of that scope. */
  keyOf(scope: string): string;
  /** Starts it again on the same disk, once its process has ended. */
  restart(): void;
}

/** Three hosts and their store, which speak only TLS: https, and wss with WebTransport. Their logs stay in target/web-logs. */
export async function startHosts(t: TestContext, ...more: string[]): Promise<Host[]> {
  const [binary, folder] = [program("ironfield"), mkdtempSync(join(tmpdir(), "ironfield-web-"))];
  const keys = join(folder, "keys");
  execFileSync(binary, ["keys", "new", keys], { stdio: "ignore" });
  const keyOf = (scope: string) =>
    execFileSync(binary, ["keys", "show", keys, "--scope", scope], { encoding: "utf8" }).trim();
  const key = keyOf("operator");
  const ca = readFileSync(join(keys, "trust.pem"));
  const free = await freeAddresses(10);
  const places = [1, 2, 3].map((id) => {
    return { id, "peer-address": free.pop()!, api: free.pop()!, websocket: free.pop()! };
  });
  const peers = places.map((it) => `--peer=${it.id}@${it["peer-address"]}@${it.api}`);
  const markers = mkdtempSync("/dev/shm/ironfield-markers-");
  const env = { ...process.env, RUNTIME_DIRECTORY: markers };
  const logs = join(ROOT, "target/web-logs", t.name.replace(/\W+/g, "-"));
  mkdirSync(logs, { recursive: true });
  const listen = free.pop()!;
  const storeFlags = [`--keys=${keys}`, `--data=${join(folder, "store")}`, `--listen=${listen}`];
  const store = spawn(binary, ["store", ...storeFlags], { stdio: "ignore" });
  const hosts = places.map((place) => {
    const data = join(folder, `host-${place.id}`);
    const flags = {
      ...place,
      webtransport: place.websocket,
      keys,
      data,
      archive: `ironfield://${listen}`,
      threads: 1,
    };
    const args = Object.entries(flags).map(([flag, value]) => `--${flag}=${value}`);
    const start = (logMode: string) => {
      const log = openSync(join(logs, `host-${place.id}.log`), logMode);
      const process = spawn(binary, ["host", ...args, ...peers, ...more], {
        stdio: ["ignore", log, log],
        env,
      });
      closeSync(log);
      return process;
    };
    const api = new Api(`https://${place.api}`, key, ca);
    const restart = () => void (host.process = start("a"));
    const host: Host = { id: place.id, api, process: start("w"), keyOf, restart };
    return host;
  });
  t.after(async () => {
    await Promise.all(hosts.map((host) => stop(host.process, "SIGKILL")));
    await stop(store, "SIGKILL");
    for (const each of [folder, markers]) rmSync(each, { recursive: true });
    for (const { id } of "passed" in t && t.passed ? [] : hosts) {
      const log = join(logs, `host-${id}.log`);
      const lines = readFileSync(log, "utf8").split("\n");
      console.error(`The end of ${log}:\n${lines.slice(-LOG_LINES_SHOWN).join("\n")}`);
    }
  });
  for (const host of hosts) await host.api.bytes("/readyz");
  return hosts;
}

/** A test, or anything else that runs clean-up functions when it ends. */
interface Scope {
  after(cleanUp: () => Promise<void>): void;
}

interface Dev {
  /** The link to its console. */
  link: string;
  api: Api;
  signalHost(id: number, signal: NodeJS.Signals): void;
}

/** Starts `ironfield dev`. */
export async function startDev(t: Scope, ...flags: string[]): Promise<Dev> {
  const dev = spawn(program("ironfield"), ["dev", "--port=0", ...flags], {
    stdio: ["ignore", "pipe", "inherit"],
  });
  t.after(() => stop(dev, "SIGINT"));
  let output = "";
  dev.stdout.on("data", (text) => (output += text));
  const find = () => /((http:\S+)\/console\/#key=(\w+))\s/.exec(output);
  const [, link, url, key] = await until("dev prints its link", find);
  const signalHost = (id: number, signal: NodeJS.Signals) => {
    const found = execFileSync("pgrep", ["-P", `${dev.pid}`, "-f", `[-]-id[ =]${id}( |$)`]);
    process.kill(Number(found), signal);
  };
  return { link: link!, api: new Api(url!, key!), signalHost };
}

export async function stop(child: ChildProcess, signal: NodeJS.Signals): Promise<void> {
  if (child.kill(signal)) await once(child, "exit");
}

/**
 * Reserves addresses until this process ends, as crates/testing/loadtest/src/cluster/ports.rs does.
 * The kernel gives no client a port this low, and an abstract socket locks out other tests.
 */
export async function freeAddresses(count: number): Promise<string[]> {
  const addresses: string[] = [];
  while (addresses.length < count) {
    const [host, port] = ["127.0.0.1", randomInt(10_000, 32_000)];
    const lock = await listen({ path: `\0ironfield-port-${port}` });
    const probe = lock && (await listen({ host, port }));
    if (!probe) continue;
    await once(probe.close(), "close");
    addresses.push(`${host}:${port}`);
  }
  return addresses;
}

/** Returns `null` if the address is taken. */
async function listen(address: ListenOptions): Promise<Server | null> {
  const server = createServer().listen(address);
  return once(server, "listening").then(
    () => server.unref(),
    (error: NodeJS.ErrnoException) => (error.code === "EADDRINUSE" ? null : Promise.reject(error)),
  );
}
