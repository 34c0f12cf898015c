// The side of a client that faces the network: it reads what edges say, and keeps a connection.

import type { Dial } from "./connection.js";
import { Jitter } from "./jitter.js";
import type { ClientMessage, EdgeAddress, ServerMessage, Start, Welcome } from "./messages.js";
import { Failure, type Notice } from "./notice.js";
import { Outbox } from "./outbox.js";
import { Malformed } from "./postcard.js";
import { Route, type Leg } from "./route.js";
import { periodMs, type MatchSpec } from "./spec.js";
import { Stream } from "./stream.js";
import { parseTurn, type Turn } from "./turn.js";
import { CHUNK_TOKEN, Uploads } from "./uploads.js";

const TICK_MS = 20;
/** A tick this late was kept waiting by the page, and so were messages: they go first. */
const TICK_MS_LATE = 100;
/** An edge gives up on a player that is silent for three times this. */
const PING_AFTER_MS = 5000;
const NOTICES_MAX = 4096;
/** One edge may be at fault. When this many connections agree, it is this client's history. */
const CHAIN_BREAKS_MAX = 4;
/** After this many bad snapshots the log is the surer way. */
const REJECTIONS_MAX = 3;

const FROM_SEED: Start = { kind: "turn", turn: 0 };
const FROM_NEWEST: Start = { kind: "snapshot", before: 2 ** 32 - 1 };

export interface Settings {
  jitterBuffer: boolean;
  fromSeed: boolean;
  dial: Dial;
}

export class Session {
  /** `complete`: every turn is here, and the game has some left to play. */
  stage: "receiving" | "complete" | "ended" | "failed" = "failed";
  /** Known from the first welcome on. */
  spec: MatchSpec | null = null;
  head = 0;
  welcomes = 0;
  caughtUp = false;
  stream: Stream;
  readonly notices: Notice[] = [];
  readonly outbox = new Outbox((notice) => this.notify(notice));
  readonly uploads = new Uploads();
  readonly jitter = new Jitter();
  readonly route: Route;
  private ticket = "";
  private rejections = 0;
  private chainBreaks = 0;
  private lastSent = 0;
  private timer?: ReturnType<typeof setInterval>;

  constructor(
    public seat: number | null,
    private readonly settings: Settings,
  ) {
    this.stream = new Stream(settings.fromSeed ? FROM_SEED : FROM_NEWEST);
    this.route = new Route({
      dial: settings.dial,
      notify: (notice) => this.notify(notice),
      hello: () => ({ ticket: this.ticket, start: this.stream.start }),
      message: (leg, message) => this.read(leg, message),
    });
  }

  /** A session that has not begun, or has failed, starts. */
  renew(ticket: string, edges: EdgeAddress[]): void {
    this.ticket = ticket;
    this.route.prefer(edges);
    if (this.stage === "failed") this.start();
  }

  notify(notice: Notice): void {
    if (this.notices.push(notice) > NOTICES_MAX) this.notices.shift();
  }

  stop(stage: "complete" | "ended" | "failed"): void {
    this.stage = stage;
    clearInterval(this.timer);
    this.route.closeAll();
    if (stage === "complete") this.outbox.abandon();
  }

  flush(): void {
    const [leg, now] = [this.route.current, performance.now()];
    if (!leg || this.seat === null) return;
    const send = (message: ClientMessage) => {
      leg.connection.send(message);
      this.lastSent = now;
    };
    // An input sent before the stream has begun could land in a turn that a snapshot then skips.
    if (this.stream.isFlowing) this.outbox.flush(now, send);
    this.uploads.flush(now, send);
    if (now >= this.lastSent + PING_AFTER_MS) send({ kind: "ping", token: 0 });
  }

  /** If the world came from a snapshot, starts again from before it. Returns whether it did. */
  distrustSnapshot(): boolean {
    const { origin } = this.stream.playback;
    if (typeof origin === "string" || this.stage === "ended") return false;
    this.reject(origin.claim.turn);
    return true;
  }

  private reject(turn: number): void {
    const older = ++this.rejections < REJECTIONS_MAX;
    this.stream = new Stream(older ? { kind: "snapshot", before: turn } : FROM_SEED);
    this.caughtUp = false;
    this.notify({ kind: "snapshot_rejected", turn });
    if (this.stage === "failed") return;
    this.stop("failed");
    this.start();
  }

  private start(): void {
    if (!this.route.hasEdges) return this.fail("no_edges");
    [this.stage, this.chainBreaks] = ["receiving", 0];
    let [last, skipped] = [performance.now(), false];
    this.timer = setInterval(() => {
      const now = performance.now();
      // Never twice running: in a hidden tab every tick is late.
      [skipped, last] = [!skipped && now - last > TICK_MS_LATE, now];
      if (!skipped) this.tick();
    }, TICK_MS);
    this.tick();
  }

  private tick(): void {
    if (!this.stream.playback.isFull) this.route.tick();
    this.flush();
  }

  private fail(why: Failure["why"]): void {
    this.stop("failed");
    this.notify({ kind: "failed", failure: new Failure(why) });
  }

  private read(leg: Leg, message: ServerMessage): void {
    const welcomed = leg === this.route.current;
    if (message.kind === "move") {
      this.route.moved(leg, message.edges);
    } else if (message.kind === "bye") {
      if (message.why === "ended" && welcomed) this.stop("complete");
      else if (this.route.dismissed(leg, message.why)) this.fail(message.why);
    } else if (welcomed && this.spec) {
      this.readWelcomed(leg, message, this.spec);
    } else if (message.kind === "welcome") {
      this.readWelcome(leg, message.welcome);
    } else if (message.kind !== "alive" && message.kind !== "pong") {
      throw new Malformed("a message before the welcome");
    }
    this.flush();
  }

  private readWelcome(leg: Leg, welcome: Welcome): void {
    const { spec, seat, head, firstSeq, silenceMs } = welcome;
    // While this attempt asked for a snapshot, the old connection may have delivered one.
    const outdated = this.stream.isFlowing && leg.start?.kind !== "turn";
    const known = Object.values(this.spec ?? spec);
    if (outdated || Object.values(spec).some((value, at) => value !== known[at])) {
      throw new Malformed("a welcome that does not fit what came before");
    }
    this.route.adopt(leg, silenceMs);
    this.notify({ kind: "connected", node: leg.node, again: this.welcomes > 0 });
    if (this.welcomes++ === 0) this.outbox.numberFrom(firstSeq);
    [this.spec, this.seat, this.head] = [spec, seat, Math.max(this.head, head)];
    this.lastSent = leg.greeted;
    this.outbox.rewind();
    this.uploads.rewind();
    this.stream.welcomed(welcome);
  }

  private readWelcomed(leg: Leg, message: ServerMessage, spec: MatchSpec): void {
    const now = performance.now();
    switch (message.kind) {
      case "turn":
        return this.readTurn(parseTurn(message.bytes), spec);
      case "snapshot":
        if (!this.stream.header(message.header, spec)) this.reject(message.header.claim.turn);
        return;
      case "chunk": {
        const bad = this.stream.chunk(message.bytes);
        if (bad !== null) this.reject(bad);
        return;
      }
      case "refused":
        return this.outbox.refused(now, message.seq, message.why);
      case "upload_wanted":
        return this.uploads.wanted(message.turn);
      case "pong":
        if (message.token === CHUNK_TOKEN)
          this.uploads.answered(now, leg.roundTripMs ?? 0, this.jitter.meanMs);
        return;
      case "welcome":
        throw new Malformed("a second welcome");
    }
  }

  private readTurn(turn: Turn, spec: MatchSpec): void {
    const verdict = this.stream.turn(turn, spec);
    if (verdict === "next") {
      this.chainBreaks = 0;
      this.accept(turn, spec);
    } else if (verdict === "broken") {
      if (++this.chainBreaks < CHAIN_BREAKS_MAX) throw new Malformed("a turn off the chain");
      if (!this.distrustSnapshot()) this.fail("broken_chain");
    }
  }

  private accept(turn: Turn, spec: MatchSpec): void {
    const [now, live] = [performance.now(), turn.number >= this.head];
    let [release, last] = [now, false];
    for (const item of turn.items) {
      if (item.kind === "input" && item.seat === this.seat) this.outbox.settle(item);
      if (live && item.kind === "paused") this.outbox.granted(true);
      if (live && item.kind === "resumed") this.outbox.granted(false);
      last ||= item.kind === "ended";
      last ||= item.kind === "left" && item.seat === this.seat && this.outbox.isLeaving;
    }
    if (live) {
      const even = this.jitter.release(now, periodMs(spec));
      if (this.settings.jitterBuffer) release = even;
      this.route.progressed(this.jitter.meanMs);
      this.outbox.turnArrived(now);
    }
    this.stream.playback.push(turn, release);
    if (last) this.stop("complete");
    else if (this.stream.playback.isFull) this.route.closeAll();
  }
}
