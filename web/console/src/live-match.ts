// Plays or watches a match through the SDK, and keeps the state that the live page shows.

import { buildOf, Client, formatHash, periodMs, PredictingRunner, SendError } from "ironfield";
import type { GuessedTurn, Notice, Pass, Turn } from "ironfield";
import { referenceGame } from "../../game/game.js";
import type { Point } from "../../game/map.js";
import { encodeOrder, type Order } from "../../game/order.js";
import type { Scene } from "../../game/view/units.js";
import { step, type World } from "../../game/world.js";
import { count } from "./format.js";
import { reportedHash } from "./parts/other-game.js";
import { linesOf, type Line } from "./event-log.js";

const LINES_KEPT = 100;
/**
 * The time that one frame may spend on playing turns. It is half a frame at 60 Hz, so that the page
 * stays responsive while it catches up.
 */
const ADVANCE_MS_MAX = 8;

export class LiveMatch {
  readonly client: Client;
  lines: Line[] = [];
  state: "joining" | "live" | "reconnecting" | "ended" | Error = "joining";
  commandsSaved = 0;
  /** The time from sending the last command until it came back in a turn. */
  commandMs: number | null = null;
  /**
   * Simulates the demo game. It is `null` for a match of any other game, whose turns are only
   * listed.
   */
  private readonly runner: PredictingRunner<World> | null = null;
  private reportedHash: string | null = null;
  private readonly sentAt = new Map<number, number>();
  private before: Point[] = [];
  private steppedAt = 0;
  /** The latest turn that either world has played. Units glide from where they were before it. */
  private newest = -1;

  constructor(
    readonly pass: Pass,
    readonly isReferenceGame: boolean,
  ) {
    // This page's copy of the game is of no named build. It can still list such a match's turns.
    const build = buildOf(pass);
    this.isReferenceGame &&= build === undefined;
    // A snapshot of another game could not be loaded, so such a match is read from its start.
    this.client = new Client(pass, { fromSeed: !this.isReferenceGame, build });
    const play = (world: World, turn: Turn | GuessedTurn): void => this.step(world, turn);
    const game = { ...referenceGame, step: play, guess: play };
    if (this.isReferenceGame) this.runner = new PredictingRunner(this.client, game);
  }

  /** The world that has played only saved turns. The scene has the one that is shown. */
  get savedWorld(): World | null {
    return this.runner?.world ?? null;
  }

  /** This page's own final hash or, if it has no world, the one that the players reported. */
  get finalHash(): string | null {
    const { finalHash } = this.client;
    return finalHash === null ? this.reportedHash : formatHash(finalHash);
  }

  advance(): void {
    if (this.runner) this.runner.advance(ADVANCE_MS_MAX);
    else this.followEvents();
    for (let notice; (notice = this.client.nextNotice());) this.notice(notice);
  }

  scene(): Scene | null {
    const [world, { spec }] = [this.runner?.shown ?? this.savedWorld, this.client];
    if (!world || !spec) return null;
    const progress = Math.min((performance.now() - this.steppedAt) / periodMs(spec), 1);
    return { world, before: this.before, progress };
  }

  give(order: Order): void {
    try {
      this.sentAt.set(this.client.send(encodeOrder(order)), performance.now());
    } catch (error) {
      if (!(error instanceof SendError)) throw error;
      this.tell("warn", `Not sent: ${error.message}`);
    }
  }

  private followEvents(): void {
    for (let request; (request = this.client.nextRequest());) {
      if (request.kind !== "play") continue;
      this.reportedHash = reportedHash(request.turn);
      this.keep(linesOf(request.turn));
    }
  }

  private step(world: World, turn: Turn | GuessedTurn): void {
    if (turn.number >= this.newest) this.before = world.units.map((unit) => unit.at);
    if (turn.number > this.newest) [this.newest, this.steppedAt] = [turn.number, performance.now()];
    step(world, turn);
    if (!("guessed" in turn)) this.keep(linesOf(turn));
  }

  private notice(notice: Notice): void {
    switch (notice.kind) {
      case "connected":
        this.state = "live";
        return this.tell("info", `${notice.again ? "Moved" : "Connected"} to node ${notice.node}`);
      case "interrupted":
        this.state = "reconnecting";
        return this.tell("warn", `No connection (${this.client.lastError?.message})`);
      case "input_saved":
        this.commandsSaved += 1;
        this.commandMs = performance.now() - (this.sentAt.get(notice.seq) ?? NaN);
        return void this.sentAt.delete(notice.seq);
      case "input_lost":
        return void this.sentAt.delete(notice.seq);
      case "snapshot_rejected":
        return this.tell("warn", `Could not use the snapshot of turn ${count(notice.turn)}`);
      case "out_of_sync":
        return this.tell("bad", `This world differs from a player's at turn ${count(notice.turn)}`);
      case "resyncing":
        return this.tell("warn", "It will be replaced by the majority's");
      case "ended":
        return void (this.state = "ended");
      case "failed":
        return void (this.state = notice.failure);
    }
  }

  private tell(tone: Line["tone"], text: string): void {
    this.keep([{ turn: this.client.head, tone, text }]);
  }

  private keep(lines: Line[]): void {
    if (lines.length > 0) this.lines = [...this.lines, ...lines].slice(-LINES_KEPT);
  }
}
