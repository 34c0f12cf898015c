// Gives a session its WebSockets, its HTTP requests and its clock. It decides nothing.

import WebSocket from "#websocket";
import type { Effect, Session } from "../core/client.js";
import { whileHidden, whileHiddenAndKept } from "./hidden.js";
import { askForWebTransport, Datagrams } from "./webtransport.js";
import type { Dial, Fetch, Socket } from "./socket.js";

const TICK_MS = 20;
/** A browser's timers are no finer than this. */
const TICK_MS_OFTEN = 4;
/**
 * A tick that is this late is skipped. The page was busy, so messages are probably waiting too, and
 * they must be read before the session mistakes the delay for a dead edge.
 */
const TICK_MS_LATE = 100;

interface Connection {
  url: string;
  socket: Socket;
  /** It is there if the socket has asked for WebTransport. */
  datagrams: Datagrams | null;
  /** What waits for the socket to open, or `null` once it has. */
  unsent: Uint8Array[] | null;
}

function send({ socket, datagrams, unsent }: Connection, bytes: Uint8Array): void {
  if (unsent) return void unsent.push(bytes);
  socket.send(bytes as Uint8Array<ArrayBuffer>);
  datagrams?.write(bytes);
}

export class Network {
  /** Why a connection or a request last failed. */
  lastError: Error | null = null;
  private readonly sockets = new Map<number, Connection>();
  private download: AbortController | null = null;
  /** What plays the game in a hidden page, which has no frames. */
  private advance: (() => void) | null = null;
  private tickMs = TICK_MS;
  private stopTicking: (() => void) | null = null;
  private stopAdvancing: (() => void) | null = null;

  constructor(
    private readonly session: Session,
    private readonly asksForWebTransport: boolean,
    private readonly dial: Dial = (url) => new WebSocket(url),
    private readonly get: Fetch = (url, options) => fetch(url, options),
  ) {}

  /** Whether the connection that carries the match has an open WebTransport session. */
  get hasWebTransport(): boolean {
    return [...this.sockets].some(([id, it]) => it.datagrams?.isOpen && this.session.isCurrent(id));
  }

  /** Calls the session with the time, and then does whatever that has made due. */
  call<T>(act: (now: number) => T): T {
    const now = performance.now();
    const outcome = act(now);
    for (let effect; (effect = this.session.nextEffect());) this.apply(now, effect);
    this.startOrStopClocks();
    return outcome;
  }

  advanceWhileHidden(advance: () => void): void {
    this.stopAdvancing?.();
    [this.advance, this.stopAdvancing] = [advance, null];
    this.startOrStopClocks();
  }

  /** An imitated path gives out what it holds only at a tick. This counts from the next `call`. */
  tickOften(): void {
    this.stopTicking?.();
    [this.tickMs, this.stopTicking] = [TICK_MS_OFTEN, null];
  }

  private apply(now: number, effect: Effect): void {
    switch (effect.kind) {
      case "dial":
        return this.open(now, effect.id, effect.url);
      case "send": {
        const connection = this.sockets.get(effect.id);
        return connection && send(connection, effect.bytes);
      }
      case "close": {
        const { socket, datagrams } = this.sockets.get(effect.id) ?? {};
        this.sockets.delete(effect.id);
        datagrams?.close();
        socket?.close();
        return socket?.terminate?.();
      }
      case "fetch":
        return void this.fetch(effect);
      case "setback": {
        const { url } = this.sockets.get(effect.id) ?? {};
        this.lastError = new Error(url ? `${url}: ${effect.why}` : effect.why);
      }
    }
  }

  private open(dialed: number, id: number, url: string): void {
    const { session } = this;
    const lose = (now: number, why: string): void => {
      this.lastError = new Error(`${url}: ${why}`);
      session.closed(now, id);
    };
    let socket: Socket;
    try {
      socket = this.dial(this.asksForWebTransport ? askForWebTransport(url) : url);
    } catch (error) {
      // The URL is invalid, or is `ws:` in an `https:` page.
      return lose(dialed, String(error));
    }
    const tell = (act: (now: number) => void): unknown => this.sockets.has(id) && this.call(act);
    const receive = (bytes: Uint8Array, isCopy = false): unknown =>
      tell((now) => {
        session.noteSource(now, id, isCopy);
        // Bytes that have come before may have been long on their way, and are no sign of life.
        if (bytes.length > 0) session.received(now, id, bytes);
      });
    const datagrams = this.asksForWebTransport ? new Datagrams(receive) : null;
    const connection: Connection = { url, socket, datagrams, unsent: [] };
    this.sockets.set(id, connection);
    socket.binaryType = "arraybuffer";
    socket.addEventListener("open", () =>
      tell((now) => {
        const unsent = connection.unsent ?? [];
        connection.unsent = null;
        for (const bytes of unsent) send(connection, bytes);
        session.connected(now, id);
      }),
    );
    socket.addEventListener("message", ({ data }) => {
      const message = typeof data === "string" ? data : new Uint8Array(data as ArrayBuffer);
      if (datagrams && this.sockets.has(id)) datagrams.read(message);
      else if (typeof message !== "string") receive(message);
      else tell((now) => lose(now, "a text message came"));
    });
    socket.addEventListener("close", () => tell((now) => lose(now, "the connection closed")));
    // Node says what went wrong, but a browser only logs it to its own console.
    socket.addEventListener("error", (event) => {
      const why = ("message" in event && String(event.message)) || "the connection failed";
      tell((now) => lose(now, why));
    });
  }

  /** Makes a request for a file of a broadcast, in place of any that is unfinished. */
  private async fetch({ id, url, limit }: Effect & { kind: "fetch" }): Promise<void> {
    const { session, get } = this;
    this.download?.abort();
    const { signal } = (this.download = new AbortController());
    let status: number;
    const pieces: Uint8Array[] = [];
    let len = 0;
    try {
      // A `get` that throws at once must not be reported from within `call`.
      const response = await (async () => get(url, { signal }))();
      const reader = response.body?.getReader();
      status = response.status;
      for (let piece; (piece = (await reader?.read())?.value);) {
        if ((len += piece.length) > limit) throw new Error("the response is too long");
        pieces.push(piece);
        session.fetchProgressed(performance.now(), id);
      }
    } catch (cause) {
      if (signal.aborted) return;
      this.download?.abort();
      this.lastError = new Error(`${url.split("/").at(-1)}: ${(cause as Error).message}`, {
        cause,
      });
      return this.call((now) => session.fetchFailed(now, id));
    }
    const body = new Uint8Array(len);
    for (const piece of pieces.reverse()) body.set(piece, (len -= piece.length));
    this.call((now) => session.fetched(now, id, status, body));
  }

  /** A client that needs no clock must have none, or it would keep Node running and never be freed. */
  private startOrStopClocks(): void {
    if (this.session.isReceiving) {
      this.stopTicking ??= this.startTicking();
    } else {
      this.stopTicking?.();
      this.download?.abort();
      this.stopTicking = this.download = null;
    }
    if (this.advance && (this.stopTicking || !this.session.isOver)) {
      this.stopAdvancing ??= whileHiddenAndKept(new WeakRef(this.advance));
    } else {
      this.stopAdvancing?.();
      this.stopAdvancing = null;
    }
  }

  private startTicking(): () => void {
    let [last, skipped] = [performance.now(), false];
    const tickUnlessLate = (): void =>
      this.call((now) => {
        // Two ticks in a row are never skipped, because in a page that stays busy every tick is late.
        [skipped, last] = [!skipped && now - last > TICK_MS_LATE, now];
        if (!skipped) this.session.tick(now);
      });
    const timer = setInterval(tickUnlessLate, this.tickMs);
    const stopHiddenTicks = whileHidden(tickUnlessLate);
    return () => {
      clearInterval(timer);
      stopHiddenTicks();
    };
  }
}
