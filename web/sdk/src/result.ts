// A match's result, as a replay of version 2 holds it, and the function that settles a dispute.

import { equalBytes, type Reader } from "./postcard.js";
import type { Replay } from "./replay.js";
import type { Game } from "./runner.js";
import { hasEvent, isRequestedEnding, type SeatHash, type Turn } from "./turn.js";

/** An entry's index is its tag in a replay. */
const AGREEMENTS = ["disagreed", "no_show", "agreed", "unconfirmed"] as const;

/** Who played a match, when, and what each seat says that the outcome was. */
export interface MatchResult {
  /** Whether the seats say the same. */
  agreement: (typeof AGREEMENTS)[number] | null;
  /** When the match was created, in seconds since 1970. */
  createdUnixS: number | null;
  /** When play began, in seconds since 1970. */
  startedUnixS: number | null;
  /** When play stopped, in seconds since 1970. */
  endedUnixS: number | null;
  /** One entry for each seat, in order. */
  seats: SeatResult[];
}

/** One seat's part of a match's result. */
export interface SeatResult {
  /** The backend's id for the seat's player, if it gave one. */
  player: string | null;
  /** Whether the seat was never in play. */
  noShow: boolean;
  /** Whether the seat said that the game was over. */
  finished: boolean;
  /** What the seat says that the outcome was. */
  outcome: Uint8Array | null;
  /** Whether an official removed the seat from the match. */
  removed: boolean;
  /** How many times an official revoked the seat's passes. */
  passGeneration: number;
  /** How many turns the match had when the seat gave its outcome. */
  turnsAtOutcome: number | null;
}

/** What a referee needs to know about a match, and can see in neither its turns nor its result. */
export interface Remarks {
  /**
   * Each seat that was reissued, and how many turns the match had when it last was. The seat's hashes
   * of those turns may be an earlier player's.
   */
  reissuedAt: { seat: number; turns: number }[];
}

/** What really happened in a match, and which seats said so. A silent seat is in neither list. */
export interface Ruling {
  /** The true outcome, or `null` if the match ended before the game was decided. */
  outcome: Uint8Array | null;
  /** The seats whose outcome and hashes were all true. */
  honest: number[];
  /** The seats that gave a false outcome or a false hash, by a lie or by a bug in the game. */
  dishonest: number[];
  /**
   * The seats that lose whatever `outcome` says: the dishonest ones, the no-shows and, if the game
   * was never decided, those that quit it. A seat that an official removed is neither a no-show nor
   * a quitter.
   */
  forfeits: number[];
  /**
   * If the match has no result, the `turns` to resume it from. That is so if it stopped undecided, not
   * at the backend's request, with two or more seats that do not forfeit. It is no draw, since a loser
   * can bring that about.
   */
  resumeFrom: number | null;
}

export function readResult(from: Reader): MatchResult {
  const time = () => from.option(() => Number(from.u64()));
  return {
    agreement: from.option(() => from.oneOf(AGREEMENTS)),
    createdUnixS: time(),
    startedUnixS: time(),
    endedUnixS: time(),
    seats: from.list(() => ({
      player: from.option(() => from.string()),
      noShow: from.bool(),
      finished: from.bool(),
      outcome: from.option(() => from.bytes()),
      removed: from.bool(),
      passGeneration: from.u32(),
      turnsAtOutcome: from.option(() => from.u32()),
    })),
  };
}

/** Reads what follows the result, if anything does. */
export function readRemarks(from: Reader): Remarks | undefined {
  if (from.remaining === 0) return undefined;
  return { reissuedAt: from.list(() => ({ seat: from.u8(), turns: from.u32() })) };
}

/**
 * Plays `replay` from its seed, and compares what each seat said with what really happened.
 *
 * `outcomeOf` is the function that the game's players use for `finishWith`. It returns `null` while
 * the game is undecided, and its first other answer is the true outcome. A seat's outcome is
 * judged at the turn at which it was given, so one that came true only later is false. The turns
 * after `ending` decide nothing, since nobody could play in them, but a seat that says what they led
 * to is no liar.
 *
 * Take the replay from your own cluster, never from a player: anyone can write a valid replay.
 */
export function adjudicate<World>(
  game: Pick<Game<World>, "begin" | "step" | "hash">,
  { spec, turns, result, remarks }: Replay,
  outcomeOf: (world: World) => Uint8Array | null,
): Ruling {
  if (!result) throw new Error("the replay has no result: download it with ?version=2");
  const last = turns.at(-1);
  if (!last || !hasEvent(last, "ended")) {
    throw new Error("the replay does not reach the end of the match");
  }
  const [world, reported] = [game.begin(spec), reportedHashes(turns)];
  const [spoke, lied] = [new Set<number>(), new Set<number>()];
  let outcome: Uint8Array | null = null;
  let decidedAt = Infinity;
  for (const turn of turns) {
    game.step(world, turn);
    const answer: Uint8Array | null = outcome === null ? outcomeOf(world) : null;
    // The answer may be a view of memory that the game writes again.
    if (answer) [outcome, decidedAt] = [Uint8Array.from(answer), turn.number];
    for (const { seat, hash } of reported.get(turn.number) ?? []) {
      if (remarks?.reissuedAt.some((it) => it.seat === seat && turn.number < it.turns)) continue;
      spoke.add(seat);
      if (hash !== game.hash(world)) lied.add(seat);
    }
  }
  for (const [seat, { outcome: said, turnsAtOutcome }] of result.seats.entries()) {
    if (said === null) continue;
    spoke.add(seat);
    const wasDecided = decidedAt < (turnsAtOutcome ?? 0);
    if (outcome === null || !wasDecided || !equalBytes(said, outcome)) lied.add(seat);
  }
  const ending = turns.find((turn) => hasEvent(turn, "ending"));
  if (ending && decidedAt > ending.number) outcome = null;
  const seats = [...spoke].sort((a, b) => a - b);
  const honest = seats.filter((it) => !lied.has(it));
  const dishonest = seats.filter((it) => lied.has(it));
  const quit = outcome === null ? quitters(turns, result) : [];
  const forfeits = result.seats.flatMap(({ noShow, removed }, seat) =>
    lied.has(seat) || (!removed && (noShow || quit.includes(seat))) ? [seat] : [],
  );
  const contenders = result.seats.filter((it, seat) => !it.removed && !forfeits.includes(seat));
  const isOpen = outcome === null && contenders.length >= 2;
  const resumeFrom = ending && isOpen && !isRequestedEnding(ending) ? ending.number : null;
  return { outcome, honest, dishonest, forfeits, resumeFrom };
}

/**
 * The seats that left, or were dropped and did not come back, while the match went on without them.
 * The last to go had nobody left to play, and so is no quitter. A seat that left a recorded log cannot
 * come back, so the match that goes on from that log always goes on without it.
 */
function quitters(turns: Turn[], result: MatchResult): number[] {
  let [playing, goneAt, ending] = [new Set<number>(), new Map<number, number>(), 0];
  const droppedAt = new Map<number, number>();
  const [left, leftBeforeStart] = [new Set<number>(), new Array<number>()];
  for (const { number, items } of turns) {
    for (const item of items) {
      if (item.kind === "started") {
        leftBeforeStart.push(...[...goneAt.keys()].filter((seat) => left.has(seat)));
        [playing, goneAt] = [new Set(item.present), new Map()];
      } else if (item.kind === "ending") ending = number;
      else if (item.kind === "joined") {
        playing.add(item.seat);
        goneAt.delete(item.seat);
      } else if (item.kind === "left" || item.kind === "dropped") {
        if (playing.delete(item.seat)) goneAt.set(item.seat, number);
        if (item.kind === "dropped") droppedAt.set(item.seat, number);
        else left.add(item.seat);
      }
    }
  }
  const last = playing.size === 0 ? Math.max(...goneAt.values()) : ending;
  // A drop may itself end the match, if the seats that stay have finished.
  const hasQuit = ([seat, turn]: [number, number]) =>
    turn < last || (playing.size > 0 && droppedAt.get(seat) === turn);
  // Only a log that named its players has said whom an official removed.
  const named = leftBeforeStart.filter((seat) => result.seats[seat]?.player != null);
  return [...named, ...[...goneAt].filter(hasQuit).map(([seat]) => seat)];
}

/** The hashes that the turns show for each turn: those of divergences, and the final ones. */
function reportedHashes(turns: Turn[]): Map<number, SeatHash[]> {
  const reported = new Map<number, SeatHash[]>();
  const add = (turn: number, hashes: SeatHash[]) =>
    reported.set(turn, [...(reported.get(turn) ?? []), ...hashes]);
  let ending = 0;
  for (const { number, items } of turns) {
    for (const item of items) {
      // What came before is a recorded log, which other players may have played.
      if (item.kind === "started") reported.clear();
      else if (item.kind === "diverged") add(item.turn, item.hashes);
      else if (item.kind === "ending") ending = number;
      else if (item.kind === "ended") add(ending, item.hashes);
    }
  }
  return reported;
}
