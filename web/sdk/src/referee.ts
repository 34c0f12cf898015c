// Plays a replay with the real game, to settle a dispute or to find the bugs that make worlds diverge.
// It has a WebAssembly module of its own, which a bundler leaves out of a page that only plays.

import type { MatchSpec, Replay, Turn } from "../core/client-types.js";
import type { NoRulingReason, Ruling } from "../core/referee-types.js";
import { adjudicate as rule, checkDeterminism as check } from "../core/referee.js";
import { initSync, packed, type Evidence, type Rules } from "../core/referee.js";
import { checkU64, load, refusing } from "./load.js";
import { Malformed } from "./notice.js";
import { tryLoad, type Game } from "./runner.js";

/** Why a replay cannot settle its match. */
export class AdjudicationError extends Error {
  override name = "AdjudicationError";

  /** The reason as a code for programs. `message` has it as a sentence for people. */
  readonly why: NoRulingReason;

  /** Creates the error. */
  constructor(why: NoRulingReason, message: string) {
    super(message);
    this.why = why;
  }
}

/** What a referee needs of a game. */
type Referee<World> = Pick<Game<World>, "begin" | "step" | "hash" | "build"> &
  Partial<Pick<Game<World>, "save">>;

/**
 * Plays `replay` from its seed, and compares what each seat said with what really happened.
 *
 * `outcomeOf` is the function that the game's players use for `finishWith`. It returns `null` while
 * the game is undecided, and its first other answer is the true outcome. A seat's outcome is
 * judged at the turn at which it was given, so one that came true only later is false. The turns
 * after `ending` decide nothing, since nobody could play in them, but a seat that says what they led
 * to is no liar. Seats that have passed off a false snapshot are dishonest. Any other may have loaded
 * it, so what it says of later turns is no lie, and it is no quitter if it then goes. Give the game's
 * `save`, or a snapshot whose bytes are false passes if its hash is true.
 *
 * A referee that has been patched since the match would find honest players wrong. So it blames nobody
 * unless some seat gave the same hash as it has, for that turn or a later one. If the replay cannot
 * settle the match, it throws an `AdjudicationError`.
 *
 * Take the replay from your own cluster, never from a player: anyone can write a valid replay.
 */
export function adjudicate<World>(
  game: Referee<World>,
  replay: Replay,
  outcomeOf: (world: World) => Uint8Array | null,
): Ruling {
  return judge(game, replay, outcomeOf, false);
}

/**
 * Like `adjudicate`, but rules even if this referee matches no seat. Use it once a person has made
 * sure that the referee is the players' build.
 */
export function adjudicateRegardless<World>(
  game: Referee<World>,
  replay: Replay,
  outcomeOf: (world: World) => Uint8Array | null,
): Ruling {
  return judge(game, replay, outcomeOf, true);
}

/**
 * Plays `turns` in three worlds: two from the seed, and one that keeps being saved and loaded, as a
 * late joiner's is. Throws at the first difference.
 *
 * Returns the final hash, to be compared with the server's `final_hashes` and between browsers.
 * That is the hash after the turn that holds `ending`, or after the last turn if none does.
 */
export function checkDeterminism<World>(game: Game<World>, spec: MatchSpec, turns: Turn[]): bigint {
  const checked = play(game, { spec, turns }, () => null, check);
  if (typeof checked === "string") throw new Error(checked);
  return checked;
}

function judge<World>(
  game: Referee<World>,
  replay: Replay,
  outcomeOf: (world: World) => Uint8Array | null,
  regardless: boolean,
): Ruling {
  const verdict = play(game, replay, outcomeOf, (...given) => rule(...given, regardless));
  if ("why" in verdict) throw new AdjudicationError(verdict.why, verdict.message);
  return verdict;
}

const NO_BYTES = new Uint8Array();

/** Lets the core play the game. If the game throws, it is not called again, and its error is thrown at the end. */
function play<World, T>(
  game: Referee<World>,
  { spec, turns, result = null, remarks }: Pick<Replay, "spec" | "turns"> & Partial<Replay>,
  outcomeOf: (world: World) => Uint8Array | null,
  use: (rules: Rules, evidence: Evidence) => T,
): T {
  load(initSync, packed);
  const thrown: unknown[] = [];
  function guarded<Answer>(ask: () => Answer, otherwise: Answer): Answer {
    try {
      return thrown.length > 0 ? otherwise : ask();
    } catch (error) {
      thrown.push(error);
      return otherwise;
    }
  }
  const rules: Rules = {
    build: game.build,
    canSave: game.save !== undefined,
    begin: () => guarded(() => game.begin({ ...spec }), null),
    step: (world: World, turn) => guarded(() => game.step(world, turns[turn]!), undefined),
    hash: (world: World) => guarded(() => checkU64(game.hash(world)), 0n),
    save: (world: World) => guarded(() => game.save?.(world) ?? NO_BYTES, NO_BYTES),
    load: (state) => guarded(() => tryLoad(game as Game<World>, state), null),
    outcome: (world: World) => guarded(() => outcomeOf(world) || null, null),
  };
  const evidence = { spec, turns: turns.map((turn) => turn.bytes), result, remarks };
  const outcome = refusing(Malformed, () => use(rules, evidence));
  if (thrown.length > 0) throw thrown[0];
  return outcome;
}
