// Sends and receives copies of a WebSocket's bytes in WebTransport datagrams.
//
// On a WebSocket one lost packet holds up all that follow it. A copy says where in the stream it belongs, and
// each end takes a byte from whichever brings it first. So nothing depends on a copy, or on the session, and
// their failures are not reported. docs/datagram.md has the wire format.

import { concatBytes, hexToBytes } from "@noble/hashes/utils.js";
import { Reader, Writer } from "./postcard.js";

/** The longest write that is copied. A longer one is an upload, which is in no hurry. */
const COPIED_BYTES_MAX = 4400;
/** The most of the stream in one datagram. */
const DATA_MAX = 1100;
/** A copy also repeats the writes of this long before it, up to `REPEAT_BYTES_MAX` in all. */
const REPEAT_FOR_MS = 250;
const REPEAT_BYTES_MAX = 512;
const DUPLICATE_AFTER_MS = 12;
/** An edge closes a session that sends twice as many. */
const DATAGRAMS_PER_S_MAX = 500;
/** How many copies are kept while they wait for the bytes before them. */
const EARLY_MAX = 256;

/** Adds the request for WebTransport to a WebSocket's URL, if there is WebTransport here. */
export function askForWebTransport(url: string): string {
  if (typeof WebTransport === "undefined") return url;
  return `${url}${url.includes("?") ? "&" : "?"}webtransport=1`;
}

/** Makes one stream of the WebSocket's and its copies. */
export class Merger {
  private delivered = 0;
  private reliableLen = 0;
  /** The pieces that begin beyond what has been delivered, earliest first. */
  private early: { offset: number; data: Uint8Array }[] = [];

  /** Takes the WebSocket's next bytes, and returns those that are new. */
  pushReliable(bytes: Uint8Array): Uint8Array {
    this.reliableLen += bytes.length;
    return this.push(this.reliableLen - bytes.length, bytes);
  }

  /** Takes any piece of the stream, and returns the bytes that now follow those returned before. */
  push(offset: number, data: Uint8Array): Uint8Array {
    this.early.push({ offset, data });
    this.early.sort((one, other) => one.offset - other.offset).splice(EARLY_MAX);
    const pieces = [];
    while (this.early[0] && this.early[0].offset <= this.delivered) {
      const next = this.early.shift()!;
      const piece = next.data.subarray(this.delivered - next.offset);
      this.delivered += piece.length;
      pieces.push(piece);
    }
    return pieces.length === 1 ? pieces[0]! : concatBytes(...pieces);
  }
}

/** One WebTransport session. */
export class Datagrams {
  private transport: WebTransport | null = null;
  private writer: WritableStreamDefaultWriter<Uint8Array> | null = null;
  private isClosed = false;
  /** The last writes, with no gap between them. */
  private recent: { at: number; bytes: Uint8Array }[] = [];
  private sent = 0;
  private second = { ends: 0, datagramsLeft: 0 };
  /** Whether the edge sends duplicates. It knows the path's losses in both directions. */
  private duplicates = true;

  /** Takes up the edge's `offer`, and calls `receive` with each copy until it is closed. */
  constructor(offer: string, receive: (offset: number, data: Uint8Array) => void) {
    void this.run(offer, receive);
  }

  get isOpen(): boolean {
    return this.writer !== null;
  }

  /** Copies a write that begins at `offset`. It must be shown every write. */
  copy(offset: number, bytes: Uint8Array): void {
    if (!this.writer || bytes.length > COPIED_BYTES_MAX) return void (this.recent = []);
    const now = performance.now();
    let repeated = this.recent.reduce((sum, write) => sum + write.bytes.length, 0);
    for (let oldest; (oldest = this.recent[0]); this.recent.shift()) {
      if (now < oldest.at + REPEAT_FOR_MS && repeated + bytes.length <= REPEAT_BYTES_MAX) break;
      repeated -= oldest.bytes.length;
    }
    this.recent.push({ at: now, bytes });
    const data = concatBytes(...this.recent.map((write) => write.bytes));
    const send = () => {
      for (let at = 0; at < data.length; at += DATA_MAX)
        this.send(offset - repeated + at, data.subarray(at, at + DATA_MAX));
    };
    send();
    if (this.duplicates) setTimeout(send, DUPLICATE_AFTER_MS);
  }

  close(): void {
    // A browser takes a session that is closed before it is ready for a failure, and delays the next ones.
    if (this.writer) this.transport?.close();
    [this.writer, this.isClosed] = [null, true];
  }

  private send(offset: number, data: Uint8Array): void {
    const now = performance.now();
    if (now >= this.second.ends)
      this.second = { ends: now + 1000, datagramsLeft: DATAGRAMS_PER_S_MAX };
    if (this.second.datagramsLeft-- <= 0) return;
    const header = new Writer().u32(++this.sent).bool(this.duplicates).u64(BigInt(offset));
    this.writer?.write(header.fixed(data).finish()).catch(() => {});
  }

  private async run(offer: string, receive: (offset: number, data: Uint8Array) => void) {
    const reader = await this.open(offer).catch(() => null);
    while (reader && !this.isClosed) {
      const copy = await this.read(reader).catch(() => null);
      if (!copy || this.isClosed) break;
      receive(copy.offset, copy.data);
    }
    this.close();
  }

  private async open(offer: string): Promise<ReadableStreamDefaultReader<Uint8Array>> {
    const { url, sha256 } = JSON.parse(offer);
    const hash = { algorithm: "sha-256", value: new Uint8Array(hexToBytes(sha256)) };
    this.transport = new WebTransport(url, { serverCertificateHashes: [hash] });
    this.transport.closed.catch(() => {});
    await this.transport.ready;
    // The standard has replaced `writable` with `createWritable`, and browsers have one or the other.
    const datagrams: WebTransportDatagramDuplexStream & { createWritable?(): WritableStream } =
      this.transport.datagrams;
    datagrams.outgoingMaxAge = REPEAT_FOR_MS;
    // A browser drops what comes while this many are unread, and by default that is one.
    const incoming = { incomingHighWaterMark: EARLY_MAX, incomingMaxBufferedDatagrams: EARLY_MAX };
    Object.assign(datagrams, incoming);
    this.writer = (datagrams.createWritable?.() ?? datagrams.writable).getWriter();
    return datagrams.readable.getReader();
  }

  private async read(reader: ReadableStreamDefaultReader<Uint8Array>) {
    const { value } = await reader.read();
    if (!value) return null;
    const from = new Reader(value);
    from.u32();
    this.duplicates = from.bool();
    return { offset: Number(from.u64()), data: from.fixed(from.remaining) };
  }
}
