// An offline check for the bugs that make players' worlds diverge. Run it on a replay before a game
// ships.

import { equalBytes } from "./postcard.js";
import { tryLoad, type Game } from "./runner.js";
import type { MatchSpec } from "./spec.js";
import { hasEvent, type Turn } from "./turn.js";

/**
 * How often the checked world is saved and loaded again. The number is prime, so that the saves do
 * not keep falling at the same point of a cycle in the game.
 */
const RELOAD_EVERY_TURNS = 13;

/**
 * Plays `turns` in three worlds: two from the seed, and one that keeps being saved and loaded, as a
 * late joiner's is. Throws at the first difference.
 *
 * Returns the final hash, to be compared with the server's `final_hashes` and between browsers.
 * That is the hash after the turn that holds `ending`, or after the last turn if none does.
 */
export function checkDeterminism<World>(game: Game<World>, spec: MatchSpec, turns: Turn[]): bigint {
  const [first, second] = [game.begin({ ...spec }), game.begin({ ...spec })];
  let joiner: World | null = null;
  let finalHash: bigint | null = null;
  for (const [index, turn] of turns.entries()) {
    const fail = (what: string) => new Error(`after turn ${turn.number}, ${what}`);
    for (const world of [first, second, joiner]) if (world !== null) game.step(world, turn);
    const hash = game.hash(first);
    if (game.hash(second) !== hash) {
      throw fail("two runs from one seed differ: look for clocks, Math.random and globals");
    }
    if (hasEvent(turn, "ending")) finalHash = hash;
    if (joiner !== null && game.hash(joiner) !== hash) {
      throw fail("a loaded world differs: something that the game depends on is not saved");
    }
    if (index % RELOAD_EVERY_TURNS !== 0) continue;
    // It may be a view of the world.
    const state = new Uint8Array(game.save(first));
    if ([second, joiner ?? second].some((world) => !equalBytes(game.save(world), state))) {
      throw fail("equal worlds save different bytes, so no snapshot could win its vote");
    }
    joiner = tryLoad(game, state);
    if (joiner === null || game.hash(joiner) !== hash) {
      throw fail("the saved state does not load, or not to the same hash");
    }
  }
  return finalHash ?? game.hash(first);
}
