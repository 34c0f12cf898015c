// One WebSocket to one edge, as a stream of messages.

import WebSocket from "#websocket";
import { FrameSplitter } from "./frames.js";
import { SERVER_FRAME_MAX } from "./limits.js";
import { decode, encode, type ClientMessage, type ServerMessage } from "./messages.js";
import { Malformed } from "./postcard.js";

/** What the client needs of a WebSocket. A browser's and the `ws` package's both fit. */
export interface Socket {
  binaryType: string;
  addEventListener(type: "open" | "close", listener: () => void): void;
  addEventListener(type: "error", listener: (event: object) => void): void;
  addEventListener(type: "message", listener: (event: { data: unknown }) => void): void;
  send(bytes: Uint8Array<ArrayBuffer>): void;
  close(): void;
  /** Hangs up without waiting for the other end, which may be dead. Browsers have no such thing. */
  terminate?(): void;
}

export type Dial = (url: string) => Socket;

export const dialDefault: Dial = (url) => new WebSocket(url);

export interface Listener {
  opened(): void;
  /** Bytes have arrived, even if they complete no message. */
  heard(): void;
  /** Throwing `Malformed` loses the connection. */
  message(message: ServerMessage): void;
  /** `why` is a few words for a person. */
  lost(why: string): void;
}

/** Once it is closed, its listener hears nothing more. */
export class Connection {
  private readonly frames = new FrameSplitter(SERVER_FRAME_MAX);
  private socket: Socket | null = null;
  private isClosed = false;

  constructor(
    dial: Dial,
    url: string,
    private readonly listener: Listener,
  ) {
    try {
      this.socket = dial(url);
    } catch (error) {
      // The URL is bad, or is `ws:` in an `https:` page. The listener is not ready to hear it yet.
      queueMicrotask(() => this.isClosed || listener.lost(String(error)));
      return;
    }
    const lost = (why: string) => this.socket && listener.lost(why);
    this.socket.binaryType = "arraybuffer";
    this.socket.addEventListener("open", () => this.socket && listener.opened());
    this.socket.addEventListener("message", ({ data }) => this.socket && this.receive(data));
    this.socket.addEventListener("close", () => lost("the connection closed"));
    // Node says what went wrong. A browser tells only its own console.
    this.socket.addEventListener("error", (event) =>
      lost(("message" in event && String(event.message)) || "the connection failed"),
    );
  }

  send(message: ClientMessage): void {
    this.socket?.send(encode(message));
  }

  close(): void {
    const socket = this.socket;
    [this.socket, this.isClosed] = [null, true];
    socket?.close();
    socket?.terminate?.();
  }

  private receive(data: unknown): void {
    if (typeof data === "string") return this.listener.lost("a text message came");
    this.listener.heard();
    this.frames.push(new Uint8Array(data as ArrayBuffer));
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
