// The SDK as the shared scripts drive it (crates/sdk/rust/tests/behaviour). Each line of input is an
// event, and is answered with the time and what the SDK has done. `sdk.rs` there defines both.

import { createInterface } from "node:readline";
import { Client, Runner, type Notice, type Pass } from "../../sdk/src/index.js";
import { counting, Edge } from "./script.js";

type Event =
  | { kind: "start"; pass: Pass; standby: boolean; seed: number }
  | { kind: "run"; until: number }
  | { kind: "connect" | "shake_hands" | "open" | "close"; conn: number }
  | { kind: "receive"; conn: number; bytes: number[] }
  | { kind: "renew"; pass: Pass }
  | { kind: "send" | "signal" | "finish_with"; bytes: number[] }
  | { kind: "report"; turn: number }
  | { kind: "want_pause"; pause: boolean }
  | { kind: "finish" | "leave" }
  | { kind: "play"; plays: boolean };

let client: Client;
let runner: Runner<{ turns: bigint }>;
let [now, plays, edges] = [0, true, [] as Edge[]];
const actions: object[] = [];
const timers = new Set<{ run: () => void; everyMs: number; at: number }>();

const tell = (text: string) => actions.push({ kind: "tell", text });

performance.now = () => now;
console.assert = (holds, invariant) => holds || tell(`it is not so that ${invariant}`);
Object.assign(globalThis, {
  setInterval(run: () => void, everyMs: number) {
    const timer = { run, everyMs, at: now + everyMs };
    return (timers.add(timer), timer);
  },
  clearInterval: timers.delete.bind(timers),
});

function dial(url: string): never {
  const [edge, conn] = [new Edge(url), edges.length];
  edge.send = (bytes) => actions.push({ kind: "send", conn, bytes: [...bytes] });
  edge.close = () => actions.push({ kind: "close", conn });
  edges.push(edge);
  actions.push({ kind: "dial", node: Number(url) });
  return edge as never;
}

function start(pass: Pass, standby: boolean, seed: number): void {
  [now, plays, edges] = [0, true, []];
  timers.clear();
  // Steps of the golden ratio spread evenly.
  let random = seed * Math.SQRT2;
  Math.random = () => (random = (random + 0.618034) % 1);
  // A script that wants a standby gets the default, which is thus checked too.
  client = new Client(pass, { jitterBuffer: false, dial, ...(standby ? {} : { standby }) });
  const noteWorld = () => actions.push({ kind: "world", turn: client.playedTurns });
  runner = new Runner(client, {
    ...counting,
    begin: (spec) => (noteWorld(), counting.begin(spec)),
    load: (state) => (noteWorld(), counting.load(state)),
    step(world, turn) {
      actions.push({ kind: "play", turn: turn.number });
      counting.step(world, turn);
    },
  });
}

function run(until: number): void {
  while (now < until && actions.length === 0) {
    now = Math.min(until, ...[...timers].map(({ at }) => at));
    for (const timer of [...timers].filter(({ at }) => now >= at)) {
      timer.at += timer.everyMs;
      timer.run();
    }
    settle();
  }
}

function apply(event: Event): unknown {
  const bytes = Uint8Array.from("bytes" in event ? event.bytes : []);
  switch (event.kind) {
    case "start":
      return start(event.pass, event.standby, event.seed);
    case "run":
      return run(event.until);
    case "open":
      return edges[event.conn]!.open();
    case "close":
      return edges[event.conn]!.reset();
    case "receive":
      return edges[event.conn]!.dispatchEvent(new MessageEvent("message", { data: bytes.buffer }));
    case "renew":
      return client.renew(event.pass);
    case "send":
      client.send(bytes);
      // A game may use its buffer again.
      return bytes.fill(63);
    case "signal":
      return client.signal([0, 1], bytes);
    case "report":
      return client.report(event.turn, BigInt(event.turn + 1));
    case "want_pause":
      return client.wantPause(event.pause);
    case "finish":
      return client.finish();
    case "finish_with":
      return client.finishWith(bytes);
    case "leave":
      return client.leave();
    case "play":
      return (plays = event.plays);
  }
}

function settle(): void {
  for (let before = -1; plays && before < actions.length; runner.advance()) before = actions.length;
  for (let notice; (notice = client.nextNotice());) tell(describe(notice));
}

function describe(notice: Notice): string {
  if (notice.kind !== "failed") return Object.values(notice).join(" ");
  return `failed ${notice.failure.why} ${notice.failure.turns ?? ""}`.trim();
}

createInterface({ input: process.stdin }).on("line", (line) => {
  try {
    apply(JSON.parse(line));
  } catch (error) {
    const { why, message } = error as Error & { why?: string };
    tell(`error ${why ?? (/another match or seat/.test(message) ? "wrong_pass" : message)}`);
  }
  settle();
  console.log(JSON.stringify([now, actions.splice(0)]));
});
