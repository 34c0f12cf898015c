// Does a client's duties for a game that can be described in five functions.

import type { Client } from "./client.js";
import type { Duty } from "./playback.js";
import type { MatchSpec } from "./spec.js";
import type { Turn } from "./turn.js";

/** Each must depend on nothing but its arguments. */
export interface Game<World> {
  begin(spec: MatchSpec): World;
  /** Changes `world` in place. */
  step(world: World, turn: Turn): void;
  /** An unsigned 64-bit number. */
  hash(world: World): bigint;
  /** Equal worlds must give equal bytes. */
  save(world: World): Uint8Array;
  /** Throws if `state` is not something that `save` gave. */
  load(state: Uint8Array): World;
}

export class Runner<World> {
  /** `null` until the match has been joined. It is replaced if a snapshot proves wrong. */
  world: World | null = null;

  constructor(
    private readonly client: Client,
    private readonly game: Game<World>,
  ) {}

  /** Call it once a frame. A game that is catching up stops after `budgetMs`, to draw. */
  advance(budgetMs = Infinity): void {
    const until = performance.now() + budgetMs;
    for (let duty; (duty = this.client.nextDuty());) {
      this.perform(duty);
      if (performance.now() >= until) return;
    }
  }

  private perform(duty: Duty): void {
    const { client, game } = this;
    const world = this.world!;
    switch (duty.kind) {
      case "begin":
        return void (this.world = game.begin(duty.spec));
      case "restore":
        this.world = tryLoad(game, duty.state);
        return client.restored(this.world === null ? null : game.hash(this.world));
      case "play":
        return game.step(world, duty.turn);
      case "hash":
        return client.report(duty.turn, game.hash(world));
      case "save":
        return client.save(duty.turn, game.hash(world), game.save(world));
    }
  }
}

export function tryLoad<World>(game: Game<World>, state: Uint8Array): World | null {
  try {
    return game.load(state);
  } catch {
    return null;
  }
}
