// Keeps a second world that runs ahead of the saved one, so that a player's inputs show at once.

import type { GuessedTurn } from "../core/client-types.js";
import type { Client } from "./client.js";
import { Runner, type Game } from "./runner.js";

/** A game that can also play guessed turns on a copy of its world. */
export interface PredictedGame<World> extends Game<World> {
  /** Returns a world that is equal to `world`, and shares nothing with it that a turn can change. */
  copy(world: World): World;
  /** Advances the shown world by a guessed turn, in place, as `step` would. It may be given one turn many times. */
  guess: (world: World, turn: GuessedTurn) => void;
}

/**
 * A `Runner` that also predicts. Draw `shown`. Take an outcome only from `world`, which plays saved turns
 * alone and gives the hashes and snapshots.
 */
export class PredictingRunner<World> extends Runner<World> {
  /**
   * A copy of `world` that has also played the guessed turns, or `null` until the match has been joined. It
   * follows `world` when nothing can be guessed: for a spectator, while catching up, in a pause and at the end.
   */
  shown: World | null = null;
  private readonly predicted: { client: Client; game: PredictedGame<World> };

  /** The runner takes every request and guess of `client`. */
  constructor(client: Client, game: PredictedGame<World>) {
    super(client, game);
    this.predicted = { client, game };
  }

  /** Carries out the requests that are due, and then the guesses. Call it once a frame, after that frame's inputs. */
  override advance(budgetMs = Infinity): void {
    super.advance(budgetMs);
    const { client, game } = this.predicted;
    for (let guess; (guess = client.nextGuess());) {
      if (guess.kind === "roll_back") this.shown = game.copy(this.world!);
      else game.guess(this.shown!, guess.turn);
    }
  }
}
