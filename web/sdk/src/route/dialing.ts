// The attempts that are under way: how long each has, and when another may begin beside them.

import { pathAllowanceMs, shareAnAddress } from "../path.js";
import { ATTEMPT_TIMEOUT_MS, type EdgeConnection, type OpenConnection } from "./conn.js";
import { ATTEMPT_ROUND_TRIPS, OUTAGE_MS, type Lateness } from "./lateness.js";

/** The least time for which an attempt runs alone before the next edge is tried as well. */
const STAGGER_MS = 250;
/**
 * How long a session's first attempt runs alone. Nobody is missing a turn yet, and thousands of clients
 * may be joining at once, so an edge that is slow to answer is more likely busy than dead.
 */
export const FIRST_STAGGER_MS = 900;
/**
 * How long an attempt runs alone after each answer from its edge. That edge is working through
 * handshakes or waiting for a leader election, and any other edge would be too.
 */
const ANSWERED_STAGGER_MS = 1000;
/** How long an attempt runs alone at an edge that has reported a second displacement. */
export const DISPLACED_STAGGER_MS = 1500;
/**
 * One attempt at a time has longer to open, in case the path is just slow, and twice as long again
 * once such a one has failed. The others notice a repaired network sooner than TCP's own retries do.
 */
const PATIENT_TIMEOUT_MS = 8000;
/**
 * Behind one proxy an attempt must make way for the next. Its time doubles with each that has, and
 * after this many begins short again, since the edges may have been down and not far.
 */
const MAKE_WAY_DOUBLINGS = 6;
/** How long a standby may leave its `hello` unanswered before the game is told of an interruption. */
const PROMOTION_MS = 900;

export class Dialing {
  /** The connections that have not been welcomed yet. */
  attempts: readonly EdgeConnection[] = [];
  /** Whether an attempt has begun since a connection was last seen to work. */
  hasTriedOne = false;
  nextDial = 0;
  /**
   * The round trip of the last connection that was welcomed. The other edges are probably as far. An
   * attempt counts only until there has been one, since it may only have met a busy edge.
   */
  pathMs = 0;
  private patientTimeoutMs = PATIENT_TIMEOUT_MS;
  /** How many attempts have made way for another since one last opened. */
  private madeWay = 0;

  /** What the path adds to each wait. */
  get allowanceMs(): number {
    return pathAllowanceMs(this.pathMs);
  }

  /** Makes an attempt of a connection that has sent no `hello` yet. */
  begin(
    now: number,
    open: OpenConnection,
    wasStandby: boolean,
    lateness: Lateness,
  ): EdgeConnection {
    const isPatient = !wasStandby && !this.attempts.some((conn) => conn.isPatient);
    const expires =
      now + (isPatient ? this.patientTimeoutMs : ATTEMPT_TIMEOUT_MS) + this.allowanceMs;
    const times = { dialed: now, helloSent: now, heard: now, expires };
    const state = { start: null, respiteMs: 0, isPatient, probe: null, leaving: false, wasStandby };
    const conn = { ...open, ...times, ...state };
    [this.attempts, this.hasTriedOne] = [[...this.attempts, conn], true];
    const staggerMs = lateness.isOutage(now) ? OUTAGE_MS / 2 : STAGGER_MS;
    this.nextDial = Math.max(lateness.raceFrom, now + staggerMs + this.allowanceMs);
    return conn;
  }

  opened(conn: EdgeConnection): void {
    [conn.isPatient, this.patientTimeoutMs, this.madeWay] = [false, PATIENT_TIMEOUT_MS, 0];
  }

  /** Notes that an attempt's edge is alive, so that no other edge is dialled for a while. */
  answered(now: number, conn: EdgeConnection, lateness: Lateness): void {
    conn.expires = now + ATTEMPT_TIMEOUT_MS + this.allowanceMs;
    const staggerMs = lateness.isOutage(now) ? OUTAGE_MS : ANSWERED_STAGGER_MS;
    this.nextDial = Math.max(this.nextDial, now + staggerMs + this.allowanceMs);
  }

  /** The attempts whose time is up. */
  expire(now: number): EdgeConnection[] {
    const expired = this.attempts.filter(({ expires }) => now >= expires);
    if (expired.some(({ isPatient }) => isPatient)) this.patientTimeoutMs = 2 * PATIENT_TIMEOUT_MS;
    return expired;
  }

  /** Forgets a connection that has ended or been welcomed. With no attempt left, the next need not wait. */
  remove(conn: EdgeConnection): void {
    this.attempts = this.attempts.filter((attempt) => attempt !== conn);
    if (this.attempts.length === 0) this.nextDial = 0;
  }

  /** The attempt that would keep a connection to `url` from opening. */
  inTheWayOf(url: string): EdgeConnection | undefined {
    return this.attempts.find((conn) => !conn.start && shareAnAddress(conn.url, url));
  }

  /** Returns whether that attempt has had its time. If so, the next one gets longer. */
  makesWay(now: number, conn: EdgeConnection): boolean {
    const usualMs = STAGGER_MS + ATTEMPT_ROUND_TRIPS * this.pathMs;
    if (now < conn.dialed + usualMs * 2 ** (this.madeWay % MAKE_WAY_DOUBLINGS)) return false;
    this.madeWay++;
    return true;
  }

  /** Whether a standby may be taking over, so that the game is not told of an interruption. */
  isPromoting(now: number): boolean {
    const promotionMs = PROMOTION_MS + this.allowanceMs;
    return this.attempts.some((conn) => conn.wasStandby && now < conn.heard + promotionMs);
  }

  check(): void {
    const { attempts } = this;
    if (attempts.length === 0)
      return console.assert(this.nextDial === 0, "only an attempt holds up a dial");
    const nodes = new Set(attempts.map(({ node }) => node));
    console.assert(nodes.size === attempts.length, "an edge has at most one attempt");
    console.assert(attempts.filter((conn) => conn.isPatient).length <= 1, "at most one is patient");
    console.assert(this.hasTriedOne, "an attempt has been counted");
  }
}
