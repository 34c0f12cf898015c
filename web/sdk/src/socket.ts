// What a game may give a client in place of the platform's own WebSocket and `fetch`.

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

/** A function that makes an HTTP GET, as the global `fetch` does. */
export type Fetch = (url: string, options: { signal: AbortSignal }) => Promise<Response>;
