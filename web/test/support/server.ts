// Real `ironfield` processes on free ports and in a temporary folder, gone when the test ends.

import { execFileSync, spawn, type ChildProcess } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import http from "node:http";
import https from "node:https";
import { createServer, type AddressInfo } from "node:net";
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

/** The path of a debug build of one of this checkout's Rust programs or examples. */
export function program(name: string): string {
  // These are the targets that `cargo test` has built, if it ran first.
  const args = ["build", "--quiet", "--workspace", "--bins", "--examples"];
  const messages = execFileSync("cargo", [...args, "--message-format=json-render-diagnostics"], {
    cwd: fileURLToPath(new URL("../../..", import.meta.url)),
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

  /** Asks again while the server says that this is safe. */
  async bytes(path: string, body?: object): Promise<Buffer> {
    const answer = await until(`${path} is answered`, async () => {
      const answer = await this.request(path, body).catch(() => null);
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

  private async request(path: string, body?: object) {
    const headers = { authorization: `Bearer ${this.key}`, "content-type": "application/json" };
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
}

/** Three hosts that speak only TLS: https, and wss with WebTransport. */
export async function startHosts(t: TestContext, ...more: string[]): Promise<Host[]> {
  const [binary, folder] = [program("ironfield"), mkdtempSync(join(tmpdir(), "ironfield-web-"))];
  const keys = join(folder, "keys");
  execFileSync(binary, ["keys", "new", keys], { stdio: "ignore" });
  const keyOf = (scope: string) =>
    execFileSync(binary, ["keys", "show", keys, "--scope", scope], { encoding: "utf8" }).trim();
  const key = keyOf("operator");
  const ca = readFileSync(join(keys, "trust.pem"));
  const free = await freeAddresses(9);
  const places = [1, 2, 3].map((id) => {
    return { id, "peer-address": free.pop()!, api: free.pop()!, websocket: free.pop()! };
  });
  const peers = places.map((it) => `--peer=${it.id}@${it["peer-address"]}@${it.api}`);
  const markers = mkdtempSync("/dev/shm/ironfield-markers-");
  const env = { ...process.env, RUNTIME_DIRECTORY: markers };
  const hosts = places.map((place) => {
    const flags = {
      ...place,
      webtransport: place.websocket,
      keys,
      data: join(folder, `host-${place.id}`),
      threads: 1,
    };
    const args = Object.entries(flags).map(([flag, value]) => `--${flag}=${value}`);
    const process = spawn(binary, ["host", ...args, ...peers, ...more], { stdio: "ignore", env });
    return { id: place.id, api: new Api(`https://${place.api}`, key, ca), process, keyOf };
  });
  t.after(async () => {
    await Promise.all(hosts.map((host) => stop(host.process, "SIGKILL")));
    for (const each of [folder, markers]) rmSync(each, { recursive: true });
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

export async function freeAddresses(count: number): Promise<string[]> {
  const servers = Array.from({ length: count }, () => createServer().listen(0, "127.0.0.1"));
  await Promise.all(servers.map((server) => once(server, "listening")));
  const ports = servers.map((server) => (server.address() as AddressInfo).port);
  await Promise.all(servers.map((server) => once(server.close(), "close")));
  return ports.map((port) => `127.0.0.1:${port}`);
}
