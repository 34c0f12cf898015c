// Edges that do only what a test tells them, on a clock that moves only when told.

import { bytesToHex } from "@noble/hashes/utils.js";
import type { TestContext } from "node:test";
import { Client, Runner, type Game, type Notice, type Options } from "../../sdk/src/index.js";
import { encode, type ClientMessage, type SnapshotClaim } from "./messages.js";
import { pack } from "./packing.js";
import { Reader, Writer } from "./postcard.js";
import { genesis, nextLink, writeSpec } from "./replays.js";

export const MATCH_ID = "ab".repeat(16);
export const SILENCE_MS = 400;
export const SPEC = { seats: 3, seed: 7n, setup: "" };

/** The bytes of a turn's items. */
export const items = {
  input: (seat: number, seq: number, payload: number[]) =>
    new Writer().u32(0).u8(seat).u32(seq).bytes(Uint8Array.from(payload)).finish(),
  started: Uint8Array.of(1, 0, 3),
  snapshotDue: Uint8Array.of(1, 8),
  left: (seat: number) => Uint8Array.of(1, 2, seat),
  paused: Uint8Array.of(1, 6),
  resumed: Uint8Array.of(1, 7),
  ending: Uint8Array.of(1, 10, 1),
  requestedEnding: Uint8Array.of(1, 10, 0),
  ended: Uint8Array.of(1, 11, 0),
  diverged(turn: number, hashes: bigint[], seats = [...hashes.keys()]) {
    const all = [...new Set(seats)];
    const against = (hash: bigint) =>
      all.filter((seat) => hashes.some((it, at) => seats[at] === seat && it !== hash));
    const minority = hashes.map(against).find((it) => 2 * it.length < all.length) ?? [];
    const bits = minority.reduce((sum, seat) => sum | (1 << seat), 0);
    const to = new Writer().u32(1).u32(9).u32(turn).u8(bits).u32(hashes.length);
    hashes.forEach((hash, at) => to.u8(seats[at]!).hash(hash));
    return to.finish();
  },
};

/** A chain of turns from the scripted match's seed. */
export class Log {
  readonly turns: Uint8Array[] = [];
  link: bigint;

  constructor(seats = SPEC.seats) {
    this.link = genesis({ ...SPEC, seats });
  }

  add(...parts: Uint8Array[]): Uint8Array {
    const to = new Writer().u32(this.turns.length);
    for (const part of parts) to.fixed(part);
    this.link = nextLink(this.link, to.finish());
    this.turns.push(to.hash(this.link).finish());
    return this.turns.at(-1)!;
  }
}

/** The far end of one connection. */
export class Edge extends EventTarget {
  binaryType = "";
  closed = false;
  /** How many WebSocket messages the client has sent. */
  sends = 0;
  private frames: Uint8Array[] = [];
  private isOpen = false;
  private leanSeq = 0;
  private leanTurn = 0;

  constructor(readonly url: string) {
    super();
  }

  send(bytes: Uint8Array): void {
    if (!this.isOpen) throw new Error("a WebSocket takes nothing until it has opened");
    this.sends++;
    for (const from = new Reader(bytes); from.remaining > 0;)
      this.frames.push(this.plain(from.bytes()));
  }

  /** A frame with this body. A lean input or report is given its plain form. */
  private plain(body: Uint8Array): Uint8Array {
    const from = new Reader(body);
    const tag = from.u8();
    if (tag >= 0x80) {
      this.leanTurn = tag === 0xff ? from.u32() : this.leanTurn + tag - 0x80;
      return encode({ kind: "report", turn: this.leanTurn, hash: from.finish(from.hash()) });
    }
    if (tag !== 0x40 && tag !== 0x41) return new Writer().bytes(body).finish();
    this.leanSeq = tag === 0x41 ? from.u32() : this.leanSeq + 1;
    return encode({ kind: "input", seq: this.leanSeq, payload: from.fixed(from.remaining) });
  }

  close(): void {
    this.closed = true;
  }

  /** The frames that the client has sent since the last call, to compare with `framed`. */
  heardAll(): string[] {
    return this.frames.splice(0).map(bytesToHex);
  }

  /** The same, but for `WITH_JOIN` and asides. */
  heard(): string[] {
    return this.heardAll().filter((frame) => !WITH_JOIN.includes(frame) && !isAside(frame));
  }

  open(): this {
    this.isOpen = true;
    this.dispatchEvent(new Event("open"));
    return this;
  }

  reset(): void {
    this.dispatchEvent(new Event("close"));
  }

  say(body: Writer): this {
    return this.sayRaw(new Writer().bytes(body.finish()).finish());
  }

  sayRaw(bytes: Uint8Array): this {
    this.dispatchEvent(new MessageEvent("message", { data: bytes.slice().buffer }));
    return this;
  }

  welcome({ seat = 0 as number | null, head = 0, firstSeq = 1, seats = SPEC.seats } = {}): this {
    const to = writeSpec(new Writer().u32(1), { seats });
    if (seat === null) to.u8(0);
    else to.u8(1).u8(seat);
    return this.say(to.u32(head).u32(firstSeq).u32(SILENCE_MS));
  }

  turns(...turns: Uint8Array[]): this {
    for (const turn of turns) this.say(new Writer().u32(0).bytes(turn));
    return this;
  }

  snapshot({ turn, hash, digest, len }: SnapshotClaim, link: bigint, state: Uint8Array): this {
    const packed = pack(state);
    const header = new Writer().u32(2).u32(turn).hash(hash).fixed(digest).u32(len).hash(link);
    return this.say(header.u32(packed.length)).say(new Writer().u32(3).bytes(packed));
  }

  advice(isCongested: boolean, ...down: number[]): this {
    const to = new Writer().u32(13).bool(isCongested).u32(down.length);
    return this.say(down.reduce((to, node) => to.u32(node), to));
  }

  alive(): this {
    return this.say(new Writer().u32(6));
  }

  bye(closeReason: number, detail = ""): this {
    return this.say(new Writer().u32(9).u32(closeReason).string(detail));
  }
}

export function framed(...messages: ClientMessage[]): string[] {
  return messages.map((message) => bytesToHex(encode(message)));
}

export const isAside = (frame: string) => frame.startsWith("0103ffffffff0f", 2);

/** What follows a `hello` that asks for a snapshot. */
export const WITH_JOIN = framed({ kind: "loaded", turn: 2 ** 32 - 1 });

/** Its world is how many turns it has played, which is also its hash. */
export const counting: Game<{ turns: bigint }> = {
  begin: () => ({ turns: 0n }),
  step: (world) => void world.turns++,
  hash: (world) => world.turns,
  save: (world) => new Writer().hash(world.turns).finish(),
  load: (state) => ({ turns: new Reader(state).hash() }),
};

/** A client of `counting` with a pass for edges a, b and c. It has no standby unless asked. */
export function scripted(
  t: TestContext,
  seat: number | null = 0,
  options: Options = {},
  urls = ["a", "b", "c"],
) {
  let now = 0;
  t.mock.method(performance, "now", () => now);
  t.mock.timers.enable({ apis: ["setInterval"] });
  const dialed: Edge[] = [];
  const dial = (url: string) => (dialed.push(new Edge(url)), dialed.at(-1) as never);
  const edges = urls.map((websocket, index) => ({ node: index + 1, websocket }));
  const pass = { match_id: MATCH_ID, seat, ticket: "T", edges };
  const client = new Client(pass, { jitterBuffer: false, standby: false, dial, ...options });
  const runner = new Runner(client, counting);
  return {
    ...{ client, runner, dialed, log: new Log() },
    newest: () => dialed.at(-1)!,
    wait(ms: number) {
      for (const until = now + ms; now < until; t.mock.timers.tick(1)) now += 1;
    },
    /** Lets time pass with no timer running. */
    stallPage: (ms: number) => void (now += ms),
    /** Plays what has arrived, and returns the notices of these kinds. */
    play(...kinds: Notice["kind"][]): Notice[] {
      runner.advance();
      const notices = [];
      for (let notice; (notice = client.nextNotice());) notices.push(notice);
      return notices.filter(({ kind }) => kinds.includes(kind));
    },
  };
}
