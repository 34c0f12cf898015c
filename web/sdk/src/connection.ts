// One WebSocket to one edge, as a stream of messages.

import WebSocket from "#websocket";
import { FrameSplitter } from "./frames.js";
import { SERVER_FRAME_MAX } from "./limits.js";
import { decode, encode, type ClientMessage, type ServerMessage } from "./messages.js";
import { Malformed } from "./postcard.js";

/** What the client needs of a WebSocket. A browser's and the `ws` package's both fit. */
export interface Socket {
  binaryType: string;
  addEventListener(type: "open" | "close" | "error", listener: () => void): void;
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
  lost(): void;
}

/** Once it is closed, its listener hears nothing more. */
export class Connection {
  private readonly frames = new FrameSplitter(SERVER_FRAME_MAX);
  private socket: Socket | null = null;

  constructor(
    dial: Dial,
    url: string,
    private readonly listener: Listener,
  ) {
    try {
      this.socket = dial(url);
    } catch {
      // A bad URL, or `ws:` from an `https:` page. The attempt expires like any that fails.
      return;
    }
    const lost = () => this.socket && listener.lost();
    this.socket.binaryType = "arraybuffer";
    this.socket.addEventListener("open", () => this.socket && listener.opened());
    this.socket.addEventListener("message", ({ data }) => this.socket && this.receive(data));
    this.socket.addEventListener("close", lost);
    this.socket.addEventListener("error", lost);
  }

  send(message: ClientMessage): void {
    this.socket?.send(encode(message));
  }

  close(): void {
    const socket = this.socket;
    this.socket = null;
    socket?.close();
    socket?.terminate?.();
  }

  private receive(data: unknown): void {
    if (typeof data === "string") return this.listener.lost();
    this.listener.heard();
    this.frames.push(new Uint8Array(data as ArrayBuffer));
    try {
      for (let body; this.socket && (body = this.frames.take());) {
        this.listener.message(decode(body));
      }
    } catch (error) {
      if (!(error instanceof Malformed)) throw error;
      if (this.socket) this.listener.lost();
    }
  }
}
