// `ironfield/local`: a match with no server. It is an entry of its own, so that a page which only plays
// online does not download a room's rules.

import type { MatchSpec, Pass } from "../core/client-types.js";
import { defaultSpec, initSync, LocalMatch, packed } from "../core/local.js";
import { Client, isSeat, type Options } from "./client.js";
import { load } from "./load.js";
import type { Socket } from "./socket.js";

/** Stands in for a WebSocket to the match. Its client's calls move the bytes, so it has no clock. */
class LocalSocket extends EventTarget {
  binaryType = "arraybuffer";
  private readonly conn: bigint;

  constructor(
    private readonly match: LocalMatch,
    private readonly all: Set<LocalSocket>,
  ) {
    super();
    this.conn = match.open();
    all.add(this);
    queueMicrotask(() => this.dispatchEvent(new Event("open")));
  }

  send(bytes: Uint8Array): void {
    this.match.write(this.conn, bytes);
    queueMicrotask(() => this.deliver());
  }

  close(): void {
    this.match.close(this.conn);
    this.all.delete(this);
  }

  deliver(): void {
    const data = this.match.read(this.conn);
    if (data.length > 0) this.dispatchEvent(new MessageEvent("message", { data }));
  }
}

/**
 * A client of a match that needs no server, for a tutorial or offline play. The game's loop is the same
 * as on a server, and so are the match's rules. It runs only while a client is polled.
 */
export class LocalClient extends Client {
  private constructor(
    private readonly match: LocalMatch,
    seat: number,
    private readonly options: Options,
    private readonly sockets = new Set<LocalSocket>(),
  ) {
    const dial = (): Socket => new LocalSocket(match, sockets) as unknown as Socket;
    // The match keeps no snapshot that a game could reload.
    super(match.pass(seat) as Pass, { ...options, resync: false, webTransport: false, dial });
  }

  /**
   * Starts a match and takes its first seat, or throws if a setting is not valid. The match starts as
   * soon as its clients have loaded, with its other seats empty.
   */
  static start(spec: Partial<MatchSpec> = {}, options: Options = {}): LocalClient {
    load(initSync, packed);
    const match = new LocalMatch({ ...defaultSpec(spec.seats), ...spec }, Date.now() / 1000);
    return new LocalClient(match, 0, options);
  }

  /** Returns a client for another seat, for a bot or for a second player at this screen. It throws unless the seat is free. */
  join(seat: number): LocalClient {
    if (!isSeat(seat)) throw new RangeError(`the match has no free seat ${seat}`);
    return new LocalClient(this.match, seat, this.options);
  }

  /** Returns the match so far, as a file for `readReplay`. Once the match has ended, that has its result too. */
  replay(): Uint8Array {
    return this.match.replay();
  }

  /** Stops for good. Once every client has left or been closed, the match ends. */
  override close(): void {
    super.close();
    this.match.closeSeat(this.seat!);
  }

  /** Closes the turns that are due, and then does what any client's `nextRequest` does. */
  override nextRequest(): ReturnType<Client["nextRequest"]> {
    this.match.tick(performance.now());
    for (const socket of this.sockets) socket.deliver();
    return super.nextRequest();
  }
}
