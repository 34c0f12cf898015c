// Tells the servers what only this end knows: when the player has waited for a turn, and how far the
// game is behind. Neither costs a packet, since they wait for the next message.

import type { ClientMessage, SeatPing } from "./messages.js";
import type { Turn } from "./turn.js";

/** A wait for a turn is a stall if it exceeds the period by more than this. */
const STALL_OVER_PERIOD_MS = 150;
const UNSENT_STALLS_MAX = 4;
const TELL_LAG_EVERY_MS = 2000;
/** A game is not behind if one turn and this much more wait for it, as they may in the jitter buffer. */
const LAG_MS_MIN = 250;
/** A lag that is over is still told if it was this long, besides the one turn that any game may have waiting. */
const PAST_LAG_MS_MIN = 1000;

/** How one seat's player is doing. It is renewed every 5 s. */
export interface SeatStats {
  /** The round trip between that player and its edge, or `null` if it is not connected. */
  pingMs: number | null;
  /** How far its game is behind the match. It is 0 for a game that keeps up. */
  lagMs: number;
}

export class Smoothness {
  pings: SeatPing[] = [];
  /** Whether the connection has been lost since the last turn. */
  wasInterrupted = false;
  /** Whether the connection that holds the seat has worked since the last stall. If not, a report would be lost. */
  isPrimaryWorking = false;
  toldLag = 0;
  /** The most turns that have waited for the game since its lag was last told. */
  private mostBehind = 0;
  private tellLagAt = 0;
  /** When the last turn came, unless none is expected. */
  private lastTurnAt: number | null = null;
  private isHalted = false;
  private readonly unsent: { turn: number; from: number; until: number }[] = [];

  /** Stops the clock until the next live turn. The wait for another world says nothing of the player's line. */
  expectNoTurn(): void {
    this.lastTurnAt = null;
  }

  /** Times a new turn. Old turns do not start the clock, but may end a wait. */
  turnArrived(now: number, turn: Turn, periodMs: number, isLive: boolean): void {
    const from = this.lastTurnAt;
    if (from !== null && (this.wasInterrupted || now - from > periodMs + STALL_OVER_PERIOD_MS)) {
      if (this.unsent.length === UNSENT_STALLS_MAX) this.unsent.shift();
      this.unsent.push({ turn: turn.number, from, until: now });
      this.isPrimaryWorking = false;
    }
    for (const { kind } of turn.items) {
      if (kind === "paused" || kind === "ending") this.isHalted = true;
      if (kind === "resumed" || kind === "started") this.isHalted = false;
    }
    this.wasInterrupted = false;
    this.lastTurnAt = !this.isHalted && (isLive || from !== null) ? now : null;
  }

  /** Notes how many turns wait for the game. It may have caught up again before the next message leaves. */
  noteBehind(turns: number, periodMs: number): void {
    if ((turns - 1) * periodMs >= PAST_LAG_MS_MIN)
      this.mostBehind = Math.max(this.mostBehind, turns);
  }

  /** Takes what there is to tell. `behind` is in turns, or `null` for a game that is still joining. */
  takeNews(now: number, periodMs: number, behind: number | null): ClientMessage[] {
    const news: ClientMessage[] = [];
    const whole = (ms: number) => Math.min(Math.round(ms), 2 ** 32 - 1);
    for (const { turn, from, until } of this.isPrimaryWorking ? this.unsent.splice(0) : []) {
      news.push({ kind: "stall", turn, waitMs: whole(until - from), agoMs: whole(now - until) });
    }
    if (behind === null || now < this.tellLagAt) return news;
    const present = (behind - 1) * periodMs > LAG_MS_MIN ? behind : 0;
    const past = this.mostBehind > Math.max(present, this.toldLag) ? [this.mostBehind] : [];
    for (const turns of [...past, present].map((it) => Math.min(it, 2 ** 16 - 1))) {
      if (turns !== this.toldLag) news.push({ kind: "lag", turns });
      this.toldLag = turns;
    }
    [this.mostBehind, this.tellLagAt] = [0, now + TELL_LAG_EVERY_MS];
    return news;
  }
}
