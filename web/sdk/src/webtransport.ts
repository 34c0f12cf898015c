// Sends and receives copies of a WebSocket's bytes in WebTransport datagrams, so that a lost packet holds up
// nothing. Nothing depends on a copy or on the session, and so their failures are not reported.
// docs/datagram.md has the design.

import { Copies } from "../core/client.js";

/** A copy that has waited this long for the browser to send it is of no more use. */
const OUTGOING_AGE_MS_MAX = 250;
/** A browser drops what comes while this many datagrams are unread, and by default that is one. */
const UNREAD_MAX = 256;

/** Adds the request for WebTransport to a WebSocket's URL. */
export function askForWebTransport(url: string): string {
  return `${url}${url.includes("?") ? "&" : "?"}webtransport=1`;
}

interface Open {
  transport: WebTransport;
  writer: WritableStreamDefaultWriter<Uint8Array>;
}

/** The datagrams beside one WebSocket. It must be shown every message of that, in both directions. */
export class Datagrams {
  private readonly copies = new Copies();
  private open: Open | null = null;
  /** It rises when a session is given up, which may be before that has opened. */
  private generation = 0;
  private timer: ReturnType<typeof setTimeout> | undefined;

  /** `receive` is given each byte of the edge's stream once, in order. It is called for each message, even with none. */
  constructor(private readonly receive: (bytes: Uint8Array, isCopy: boolean) => void) {}

  get isOpen(): boolean {
    return this.open !== null;
  }

  /** Takes a message of the WebSocket's. A text is the offer of a session. */
  read(message: string | Uint8Array): void {
    if (typeof message === "string") void this.run(message);
    else this.receive(this.copies.readMessage(message), false);
  }

  write(bytes: Uint8Array): void {
    const now = performance.now();
    this.send(this.copies.write(now, bytes));
    const due = this.copies.duplicateAt;
    clearTimeout(this.timer);
    if (due === undefined) return;
    this.timer = setTimeout(() => this.send(this.copies.duplicate(performance.now())), due - now);
  }

  close(): void {
    this.open?.transport.close();
    this.copies.setOpen(false);
    [this.open, this.generation] = [null, this.generation + 1];
  }

  private send(datagrams: Uint8Array[]): void {
    for (const datagram of datagrams) this.open?.writer.write(datagram).catch(() => {});
  }

  private async run(offer: string): Promise<void> {
    this.close();
    const { generation } = this;
    // A browser takes a session that is closed before it is ready for a failure, and delays the next ones.
    const open = await connect(offer).catch(() => null);
    if (!open || generation !== this.generation) return open?.transport.close();
    this.open = open;
    this.copies.setOpen(true);
    for (const reader = open.transport.datagrams.readable.getReader(); ;) {
      const datagram = await reader.read().catch(() => null);
      if (this.open !== open) return;
      if (!datagram?.value) return this.close();
      const bytes = this.copies.readDatagram(performance.now(), datagram.value);
      if (bytes.length > 0) this.receive(bytes, true);
    }
  }
}

async function connect(offer: string): Promise<Open> {
  const { url, sha256 }: { url: string; sha256: string } = JSON.parse(offer);
  const value = Uint8Array.from(sha256.match(/../g)!, (digits) => parseInt(digits, 16));
  const transport = new WebTransport(url, {
    serverCertificateHashes: [{ algorithm: "sha-256", value }],
  });
  transport.closed.catch(() => {});
  await transport.ready;
  // The standard has renamed a setting and replaced `writable`, and browsers have the one or the other.
  const datagrams: WebTransportDatagramDuplexStream & { createWritable?(): WritableStream } =
    Object.assign(transport.datagrams, {
      outgoingMaxAge: OUTGOING_AGE_MS_MAX,
      incomingHighWaterMark: UNREAD_MAX,
      incomingMaxBufferedDatagrams: UNREAD_MAX,
    });
  return { transport, writer: (datagrams.createWritable?.() ?? datagrams.writable).getWriter() };
}
