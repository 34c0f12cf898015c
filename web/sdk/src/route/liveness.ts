// Decides when the current edge has been silent for long enough to count as dead.

import { ATTEMPT_TIMEOUT_MS, type EdgeConnection } from "./conn.js";
import type { Lateness } from "./lateness.js";

/**
 * How much longer a client may stay with a silent edge while its standby is pushing turns. That
 * machine's whole crowd would otherwise move in one period, and delay everybody else.
 */
const RESPITE_MS_MAX = 600;
/** That ends once a turn is this late, since the standby may have failed too. */
const RESPITE_ENDS_WHEN_LATE_MS = 200;
/** An edge that speaks with less than this left of the silence that it announced is slow. */
const SLOW_WITHIN_MS = 100;
/**
 * An edge that advises that it is congested may be silent for this much longer. So are the others,
 * probably, and moving would only add to their work. An edge that has only been slow gets that for
 * a while from a client that has a standby, or has just fled to it. A cold crowd needs the time for
 * its handshakes.
 */
const SLOW_PATIENCE_MS = 600;
const SLOW_FOR_MS = 10_000;
const SLACK_MS_MIN = 50;
const JITTER_SLACK_MS_MAX = 300;

export class Liveness {
  /** The longest silence that the edge has announced. It is zero until the first welcome. */
  silenceMs = 0;
  /** How much longer the edge may be silent, because a move would begin a download again. */
  downloadPatienceMs = 0;
  /** What the current edge has last advised. */
  isCongested = false;
  /** Until when edges count as slow. */
  private slowUntil = -Infinity;
  /** Until when the client counts as having just fled to its standby from a silent edge. */
  private fledUntil = -Infinity;
  private jitterMs = 0;

  constructor(private readonly hasStandby: () => boolean) {}

  /** Notes that an edge has spoken after a silence which the client was awake for. */
  silenceEnded(now: number, silentForMs: number): void {
    if (this.silenceMs > 0 && silentForMs + SLOW_WITHIN_MS > this.silenceMs)
      this.slowUntil = now + SLOW_FOR_MS;
  }

  fled(now: number): void {
    this.fledUntil = now + SLOW_FOR_MS;
  }

  grantRespite(conn: EdgeConnection): void {
    conn.respiteMs = Math.random() * RESPITE_MS_MAX;
  }

  turnArrived(now: number, conn: EdgeConnection | null, jitterMs: number): void {
    this.jitterMs = jitterMs;
    // A move that begins just after a turn is over before the next closes, and so delays nothing.
    if (conn && now >= conn.heard + this.silenceMs + conn.respiteMs) conn.respiteMs = 0;
  }

  /** The time at which `conn` will have been silent for long enough to count as dead. */
  silentAt(conn: EdgeConnection, { turnDue, raceFrom }: Lateness): number {
    const path = Math.min(conn.roundTripMs ?? 0, ATTEMPT_TIMEOUT_MS);
    const slack = SLACK_MS_MIN + path + Math.min(4 * this.jitterMs, JITTER_SLACK_MS_MAX);
    const earliest = conn.heard + this.silenceMs + this.downloadPatienceMs + slack;
    const usual = Math.max(earliest, conn.respiteMs > 0 ? turnDue + RESPITE_ENDS_WHEN_LATE_MS : 0);
    const canWait = this.hasStandby() || conn.heard < this.fledUntil;
    const isSlow = this.isCongested || (canWait && conn.heard < this.slowUntil);
    // That patience ends while there is still time for an attempt within P8.
    const at = Math.max(usual, Math.min(usual + (isSlow ? SLOW_PATIENCE_MS : 0), raceFrom));
    console.assert(at > conn.heard + this.silenceMs, "an edge may be as silent as it announced");
    return at;
  }
}
