// Turns one WebSocket to one edge, and any WebTransport session beside it, into a stream of protocol messages.

import { concatBytes } from "@noble/hashes/utils.js";
import WebSocket from "#websocket";
import { FrameSplitter } from "./frames.js";
import { SERVER_FRAME_MAX } from "./limits.js";
import { decode, encode, type ClientMessage, type ServerMessage } from "./messages.js";
import { Malformed } from "./postcard.js";
import { Datagrams, Merger } from "./webtransport.js";

/** The part of a WebSocket that the client uses. A browser's and the `ws` package's both fit. */
export interface Socket {
  /** The client sets this to `arraybuffer`. */
  binaryType: string;
  /** Listens for the socket opening or closing. */
  addEventListener(type: "open" | "close", listener: () => void): void;
  /** Listens for errors. An event's `message`, if it has one, goes into `Client.lastError`. */
  addEventListener(type: "error", listener: (event: object) => void): void;
  /** Listens for incoming messages. */
  addEventListener(type: "message", listener: (event: { data: unknown }) => void): void;
  /** Sends one binary message. */
  send(bytes: Uint8Array<ArrayBuffer>): void;
  /** Starts the closing handshake. */
  close(): void;
  /** Disconnects without waiting for the other end, which may be dead. Only Node has this. */
  terminate?(): void;
}

/** A function that opens a WebSocket to `url`. */
export type Dial = (url: string) => Socket;

export const dialDefault: Dial = (url) => new WebSocket(url);

/** Receives the events of one `Connection`. */
export interface Listener {
  opened(): void;
  /** Called whenever bytes arrive, even if they complete no message. */
  heard(): void;
  /** Called for each message. If it throws `Malformed`, the connection counts as lost. */
  message(message: ServerMessage): void;
  /** Called when the connection fails. `why` is a short explanation for a person. */
  lost(why: string): void;
}

/** A WebSocket that speaks the protocol. After `close`, its listener is never called again. */
export class Connection {
  private readonly frames = new FrameSplitter(SERVER_FRAME_MAX);
  private socket: Socket | null = null;
  private isClosed = false;
  private readonly merger = new Merger();
  private datagrams: Datagrams | null = null;
  private written = 0;

  constructor(
    dial: Dial,
    url: string,
    /** It is replaced when a standby becomes an ordinary connection. */
    public listener: Listener,
  ) {
    try {
      this.socket = dial(url);
    } catch (error) {
      // The URL is invalid, or is `ws:` in an `https:` page. The error is reported later, because
      // the caller is still constructing this connection.
      queueMicrotask(() => this.isClosed || this.listener.lost(String(error)));
      return;
    }
    const lost = (why: string) => this.socket && this.listener.lost(why);
    this.socket.binaryType = "arraybuffer";
    this.socket.addEventListener("open", () => this.socket && this.listener.opened());
    this.socket.addEventListener("message", ({ data }) => this.socket && this.receive(data));
    this.socket.addEventListener("close", () => lost("the connection closed"));
    // Node says what went wrong, but a browser only logs it to its own console.
    this.socket.addEventListener("error", (event) =>
      lost(("message" in event && String(event.message)) || "the connection failed"),
    );
  }

  get hasWebTransport(): boolean {
    return this.datagrams?.isOpen ?? false;
  }

  /** Sends these in one WebSocket message, so that the edge reads them together. */
  send(...messages: ClientMessage[]): void {
    const bytes = concatBytes(...messages.map(encode));
    this.socket?.send(bytes);
    this.datagrams?.copy(this.written, bytes);
    this.written += bytes.length;
  }

  close(): void {
    const socket = this.socket;
    [this.socket, this.isClosed] = [null, true];
    this.datagrams?.close();
    socket?.close();
    socket?.terminate?.();
  }

  private receive(data: unknown): void {
    if (typeof data !== "string")
      return this.deliver(this.merger.pushReliable(new Uint8Array(data as ArrayBuffer)));
    if (typeof WebTransport === "undefined") return this.listener.lost("a text message came");
    this.datagrams?.close();
    this.datagrams = new Datagrams(data, (at, copy) => this.deliver(this.merger.push(at, copy)));
  }

  private deliver(bytes: Uint8Array): void {
    // Bytes that have come before may have been long on their way, and are no sign of life.
    if (bytes.length === 0) return;
    this.listener.heard();
    this.frames.push(bytes);
    try {
      for (let body; this.socket && (body = this.frames.take());) {
        this.listener.message(decode(body));
      }
    } catch (error) {
      if (!(error instanceof Malformed)) throw error;
      if (this.socket) this.listener.lost(error.message);
    }
  }
}
