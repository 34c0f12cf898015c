// The part of the postcard wire format that Ironfield uses: varints, bytes, strings and options.

/** Thrown when bytes from the network or from a file cannot be decoded. */
export class Malformed extends Error {
  override name = "Malformed";
}

const utf8 = new TextDecoder("utf-8", { fatal: true, ignoreBOM: true });

/**
 * Reads values from the front of a byte array. Every method throws `Malformed` on invalid input.
 */
export class Reader {
  private at = 0;

  constructor(private readonly source: Uint8Array) {}

  get remaining(): number {
    return this.source.length - this.at;
  }

  u8(): number {
    const byte = this.source[this.at];
    if (byte === undefined) throw new Malformed("the message ends too soon");
    this.at += 1;
    return byte;
  }

  bool(): boolean {
    return this.oneOf([false, true], this.u8());
  }

  u32(): number {
    let value = 0;
    for (let shift = 0; shift < 35; shift += 7) {
      const byte = this.u8();
      value += (byte & 0x7f) * 2 ** shift;
      if (byte < 0x80 && value < 2 ** 32) return value;
    }
    throw new Malformed("a number does not fit in 32 bits");
  }

  u64(): bigint {
    let value = 0n;
    for (let shift = 0n; shift < 70n; shift += 7n) {
      const byte = this.u8();
      value |= BigInt(byte & 0x7f) << shift;
      if (byte < 0x80 && value < 1n << 64n) return value;
    }
    throw new Malformed("a number does not fit in 64 bits");
  }

  /** Returns the next `len` bytes as a view of the source, without copying them. */
  fixed(len: number): Uint8Array {
    if (len > this.remaining) throw new Malformed("the message ends too soon");
    this.at += len;
    return this.source.subarray(this.at - len, this.at);
  }

  /** Reads eight big-endian bytes, which is how state hashes and hash chain values are sent. */
  hash(): bigint {
    const bytes = this.fixed(8);
    return new DataView(bytes.buffer, bytes.byteOffset).getBigUint64(0);
  }

  bytes(): Uint8Array {
    return this.fixed(this.u32());
  }

  string(): string {
    const bytes = this.bytes();
    try {
      return utf8.decode(bytes);
    } catch {
      throw new Malformed("a string is not UTF-8");
    }
  }

  option<T>(read: () => T): T | null {
    return this.bool() ? read() : null;
  }

  list<T>(read: () => T): T[] {
    const items = [];
    for (let left = this.u32(); left > 0; left--) items.push(read());
    return items;
  }

  /** Reads an enum's tag, and returns the entry of `variants` at that index. */
  oneOf<const T>(variants: readonly T[], tag = this.u32()): T {
    const variant = variants[tag];
    if (variant === undefined) throw new Malformed(`there is no variant ${tag}`);
    return variant;
  }

  /** Returns `value`, after checking that no bytes are left over. */
  finish<T>(value: T): T {
    if (this.remaining > 0) throw new Malformed("bytes are left over after the message");
    return value;
  }
}

/**
 * Appends values to a growing buffer. A number that is out of range throws, and is never truncated.
 */
export class Writer {
  private buffer = new Uint8Array(64);
  private len = 0;

  u8(value: number): this {
    checkInteger(value, 2 ** 8);
    this.reserve(1);
    this.buffer[this.len++] = value;
    return this;
  }

  bool(value: boolean): this {
    return this.u8(value ? 1 : 0);
  }

  u32(value: number): this {
    checkInteger(value, 2 ** 32);
    for (; value >= 0x80; value >>>= 7) this.u8((value & 0x7f) | 0x80);
    return this.u8(value);
  }

  u64(value: bigint): this {
    checkU64(value);
    for (; value >= 0x80n; value >>= 7n) this.u8(Number(value & 0x7fn) | 0x80);
    return this.u8(Number(value));
  }

  fixed(bytes: Uint8Array): this {
    this.reserve(bytes.length);
    this.buffer.set(bytes, this.len);
    this.len += bytes.length;
    return this;
  }

  hash(value: bigint): this {
    checkU64(value);
    const bytes = new Uint8Array(8);
    new DataView(bytes.buffer).setBigUint64(0, value);
    return this.fixed(bytes);
  }

  /** Writes a length and then the bytes. A frame has the same layout. */
  bytes(bytes: Uint8Array): this {
    return this.u32(bytes.length).fixed(bytes);
  }

  string(text: string): this {
    return this.bytes(new TextEncoder().encode(text));
  }

  finish(): Uint8Array<ArrayBuffer> {
    return this.buffer.subarray(0, this.len);
  }

  private reserve(more: number): void {
    if (this.len + more <= this.buffer.length) return;
    const grown = new Uint8Array(2 * (this.len + more));
    grown.set(this.buffer);
    this.buffer = grown;
  }
}

function checkInteger(value: number, end: number): void {
  if (!Number.isInteger(value) || value < 0 || value >= end) {
    throw new RangeError(`${value} is not a whole number from 0 to ${end - 1}`);
  }
}

function checkU64(value: bigint): void {
  if (BigInt.asUintN(64, value) !== value) throw new RangeError(`${value} is not a 64-bit number`);
}
