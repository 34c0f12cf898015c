// Decides what a client does once its world differs from the others'.
//
// One that a majority has outvoted plays on until the next snapshot has had time to win its vote, and
// then loads that. An older one would only lead through the same bug again.

import type { Desync, Playback } from "./playback.js";
import type { MatchSpec } from "./spec.js";

/** After this many reloads in a row that found no new snapshot, the client keeps its own world. */
const VAIN_RELOADS_MAX = 3;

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

  constructor(private readonly isWanted: boolean) {}

  /** Whether the world could be reloaded, and whether it should rather be given up with its snapshot. */
  judge(
    desync: Desync,
    playback: Playback,
    spec: MatchSpec,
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
    const blamesSnapshot = desync.discreditsSnapshot && (isAboutIt || !(wasReloaded || hasNewer));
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

  /** Returns true once, when it is time to reload. */
  takeDue(playback: Playback, spec: MatchSpec): boolean {
    if (this.outvotedAt === null || playback.snapshotDue < this.outvotedAt) return false;
    this.awaited ??= playback.snapshotDue;
    const isSettled = playback.played - this.awaited > Math.max(3 * spec.turnHz, 30) + 1;
    if (!isSettled || !playback.isBetweenTurns || playback.ending !== null) return false;
    [this.lastAwaited, this.spokenBelow] = [this.awaited, playback.played];
    this.vainReloads += 1;
    this.forgetWorld();
    return true;
  }

  /** Notes that the world which was outvoted has gone. */
  forgetWorld(): void {
    [this.outvotedAt, this.awaited] = [null, null];
  }
}
