// What a route knows of one connection.

import type { Connection } from "../connection.js";
import type { Start } from "../messages.js";

/**
 * How long a silent attempt is kept. This allows for the TCP, TLS and WebSocket handshakes on a
 * slow path, and other edges are tried in the meantime.
 */
export const ATTEMPT_TIMEOUT_MS = 4000;

/** A connection to an edge, whatever it is used for. */
export interface OpenConnection {
  node: number;
  url: string;
  connection: Connection;
  roundTripMs: number | null;
}

/** A connection to an edge: either an attempt in progress, or the current connection. */
export interface EdgeConnection extends OpenConnection {
  /** Where its `hello` asked to start, or `null` until the `hello` is sent. */
  start: Start | null;
  dialed: number;
  helloSent: number;
  heard: number;
  /** This silence's respite, or zero. */
  respiteMs: number;
  /** When an attempt is given up. */
  expires: number;
  /** Whether it is the one attempt that has longer to open. */
  isPatient: boolean;
  /** When the last `ping` that measures the path was sent, and whether it is still unanswered. */
  probe: { at: number; isOpen: boolean } | null;
  /** Whether the edge has sent `move`, and the client is still trying to follow it. */
  leaving: boolean;
  /** Whether it was the standby, so that turns which were fetched may come before its welcome. */
  wasStandby: boolean;
}
