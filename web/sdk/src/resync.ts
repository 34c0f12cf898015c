// Decides what a client does once its world differs from the others'.
//
// One that a majority has outvoted plays on until the next snapshot has had time to win its vote, and
// then loads that. An older one would only lead through the same bug again. So it keeps its world until
// the new one has come, and if an edge has nothing new enough, it plays on and asks again later.

import type { Desync, Playback } from "./playback.js";
import type { MatchSpec } from "./spec.js";
import type { Stream } from "./stream.js";

/** After this many reloads in a row whose snapshot was bad, the client keeps its own world. */
const VAIN_RELOADS_MAX = 3;
/** The most votes' time between two requests for the awaited snapshot. */
const RETRY_VOTES_MAX = 20;

/** The stream of a world that has been set aside. */
export interface FormerWorld {
  stream: Stream;
  caughtUp: boolean;
  /** When an edge first had nothing to offer in its place. */
  waitingSince?: number;
}

/** How long a game stands still for the offer of a snapshot. Its upload goes on without this client. */
const OFFER_WITHIN_MS = 1000;
/** After so many such waits it stands still for the offer. They span over a minute, so it may be the edge that is slow. */
const SLOW_OFFERS_MAX = 9;

export class Resync {
  /** How many turns the world had played that was last given up. The seat has had its say about those. */
  spokenBelow = -Infinity;
  /** The turn at which the world was outvoted, while a reload is to come. */
  private outvotedAt: number | null = null;
  /** The turn of the snapshot that the reload waits for, once that has been due. */
  private awaited: number | null = null;
  /** The same for the last reload. */
  private lastAwaited = Infinity;
  private vainReloads = 0;
  /** How many turns had been played when the awaited snapshot was last asked for. */
  private askedAt = 0;
  /** How many requests for that snapshot have found an upload under way. */
  private slowOffers = 0;
  /** The `before` of the last request, if that was given up unanswered. A later one could begin another upload each time. */
  private unanswered: number | null = null;
  private askedBefore = 0;
  /** The outvoted world, while that request is open. */
  kept: FormerWorld | null = null;
  /** The final hash that a player has reported of a world since given up. The room keeps the first. */
  finalHash: bigint | null = null;

  constructor(private readonly isWanted: boolean) {}

  /** Whether the world could be reloaded, and whether it should rather be given up with its snapshot. */
  judge(
    desync: Desync,
    playback: Playback,
    spec: MatchSpec,
    isPlayer: boolean,
  ): { mayReload: boolean; blamesSnapshot: boolean } {
    const wasReloaded = (playback.snapshotTurn ?? -1) >= this.lastAwaited;
    if (wasReloaded) this.vainReloads = 0;
    const mayReload =
      desync.isOutvoted &&
      this.isWanted &&
      spec.snapshotEveryTurns > 0 &&
      playback.ending === null &&
      this.vainReloads < VAIN_RELOADS_MAX;
    const hasNewer =
      mayReload && desync.turn >= playback.goal && playback.snapshotDue >= desync.turn;
    const isAboutIt = playback.snapshotTurn === desync.turn;
    const hasHadLastWord = isPlayer && playback.ending !== null;
    // A game that is still catching up has no world of its own yet.
    const keepsWorld = playback.played > playback.goal && (!this.isWanted || hasHadLastWord);
    const blamesSnapshot =
      desync.discreditsSnapshot && (isAboutIt || !(wasReloaded || hasNewer || keepsWorld));
    return { mayReload, blamesSnapshot };
  }

  /** Plans a reload, and returns whether none was planned yet. */
  plan(turn: number): boolean {
    const isNew = this.outvotedAt === null;
    this.outvotedAt ??= turn;
    return isNew;
  }

  /** Calls the reload off if later reports have shown its majority to be none. Returns whether it did. */
  callOff(upheld: number | null): boolean {
    const isOff = upheld !== null && upheld === this.outvotedAt;
    if (isOff) this.forgetWorld();
    return isOff;
  }

  /** Whether it is time to ask for the snapshot. */
  isDue(playback: Playback, spec: MatchSpec): boolean {
    if (this.outvotedAt === null || playback.snapshotDue < this.outvotedAt) return false;
    this.awaited ??= playback.snapshotDue;
    const [vote, since] = [Math.max(3 * spec.turnHz, 30), Math.max(this.askedAt, this.awaited)];
    const pause = Math.min(Math.max((since - this.awaited) / 2, vote), RETRY_VOTES_MAX * vote);
    return playback.played - since > pause + 1 && playback.ending === null;
  }

  /** Keeps the outvoted world while its snapshot is asked for, and returns the turn that it must be before. */
  keep(former: FormerWorld): number {
    [this.kept, this.askedAt] = [former, former.stream.playback.played];
    // A later snapshot could skip a turn that holds one of our inputs.
    [this.askedBefore, this.unanswered] = [this.unanswered ?? former.stream.received, null];
    return this.askedBefore;
  }

  /** Notes that the edge has nothing to offer yet, and returns whether the kept world should play on. */
  hasWaitedEnough(now: number): boolean {
    if (!this.kept || now - (this.kept.waitingSince ??= now) < OFFER_WITHIN_MS) return false;
    if (++this.slowOffers > SLOW_OFFERS_MAX) return false;
    this.unanswered = this.askedBefore;
    return true;
  }

  /** Gives the outvoted world back if its reload is offered an old snapshot, or none. */
  takeBack(offered: number | null): FormerWorld | null {
    const { kept, awaited } = this;
    if (offered !== null && offered >= (awaited ?? 0)) return null;
    this.kept = null;
    return kept;
  }

  /** Gives up the outvoted world, if one is still kept. */
  commitToReload(): void {
    if (!this.kept || this.awaited === null) return;
    [this.lastAwaited, this.spokenBelow] = [this.awaited, this.kept.stream.playback.played];
    [this.kept, this.vainReloads] = [null, this.vainReloads + 1];
    this.forgetWorld();
  }

  /** Notes that the world which was outvoted has gone. */
  forgetWorld(): void {
    [this.outvotedAt, this.awaited, this.askedAt, this.slowOffers] = [null, null, 0, 0];
    this.unanswered = null;
  }
}
