// A match's result, as a replay of version 2 holds it, and the function that settles a dispute.

import { blake3 } from "@noble/hashes/blake3.js";
import { findAbsences, formerOccupant } from "./absences.js";
import { misfit } from "./build.js";
import { equalBytes, Malformed, type Reader } from "./postcard.js";
import type { Replay } from "./replay.js";
import type { Game } from "./runner.js";
import { Support } from "./support.js";
import {
  hasEvent,
  isRequestedEnding,
  seatsOf,
  suspends,
  type SeatHash,
  type Turn,
} from "./turn.js";
import { UnlistedCheck, type UnlistedSnapshots } from "./unlisted.js";

/** An entry's index is its tag in a replay. */
const AGREEMENTS = ["disagreed", "no_show", "agreed", "unconfirmed"] as const;
const EXITS = ["left", "dropped", "removed", "substituted"] as const;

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
  /** Whether the seat's player had time to come, and was never in play. */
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
  /** Whether the seat never had a player. */
  open: boolean;
  /**
   * If the seat was assigned or had a substitute, everybody who had it, in order. The other fields are
   * about the last of them.
   */
  occupants: Occupant[];
}

/** One of the players who have had a seat. */
export interface Occupant {
  /** The backend's id for the player, if it gave one. */
  player: string | null;
  /** The first turn in which the seat was this player's, or `null` if the match was created so. */
  fromTurn: number | null;
  /** How the player came to lose the seat, or `null` for the last occupant, unless it had gone before a removal dropped its outcome. */
  exit: (typeof EXITS)[number] | null;
  /** Whether the player was a no-show. */
  noShow: boolean;
}

/** What a referee needs to know about a match, and can see in neither its turns nor its result. */
export interface Remarks {
  /**
   * For each occupant whose seat was reissued, that seat and how many turns the match had when it last
   * was. Its hashes of those turns, since the seat was assigned, may be another player's.
   */
  reissuedAt: { seat: number; turns: number }[];
  /**
   * The snapshots that a player may have loaded on others' word alone, and the seats that vouched for them.
   * Older servers kept no `digest` of the bytes.
   */
  snapshots?: { turn: number; hash: bigint; seats: number[]; digest?: Uint8Array }[];
  /** What is kept of those for which that list had no room. */
  unlisted?: UnlistedSnapshots;
}

/**
 * What really happened in a match, and which seats said so. A silent seat is in neither list, and nor
 * is one that a false snapshot may have misled. The lists of seats are about their last occupants.
 */
export interface Ruling {
  /** The true outcome, or `null` if the match ended before the game was decided. */
  outcome: Uint8Array | null;
  /** The seats whose outcome and hashes were all true. */
  honest: number[];
  /** The seats that gave a false outcome or a false hash, by a lie or by a bug in the game. */
  dishonest: number[];
  /**
   * Those of them whose final hash was true, and whose outcome was not false, as after a reload. A
   * cheat can bring that about too, so they still forfeit.
   */
  recovered: number[];
  /**
   * The seats that lose whatever `outcome` says: the dishonest ones, the no-shows and, if the game
   * was never decided, those that quit it. A seat that an official removed is neither a no-show nor
   * a quitter, unless its player had given an outcome and gone by then.
   */
  forfeits: number[];
  /**
   * If the match has no result, the `turns` to resume it from. That is so if it stopped undecided, not
   * by the backend's `end`, with two or more seats that do not forfeit. It is no draw, since a loser
   * can bring that about.
   */
  resumeFrom: number | null;
  /**
   * The players whose seat was assigned to another, in the order of seats and then of time. One that had a
   * substitute is listed only if it forfeits, because it was absent and the substitute never came.
   */
  formerOccupants: FormerOccupant[];
}

/** The ruling on a player whose seat was assigned to another. Neither answers for the other. */
export interface FormerOccupant {
  /** The seat that it had. */
  seat: number;
  /** The backend's id for it. */
  player: string | null;
  /** Whether it gave a false hash. */
  dishonest: boolean;
  /** Whether it loses whatever the outcome is, for the same reasons as a seat does. */
  forfeits: boolean;
}

/** Why a replay cannot settle its match. */
export class AdjudicationError extends Error {
  override name = "AdjudicationError";

  /** The reason as a code for programs. `message` has it as a sentence for people. */
  readonly why: "no_result" | "incomplete" | "other_build" | "matches_no_seat" | "unlisted_forgery";

  /** Creates the error. */
  constructor(why: AdjudicationError["why"], message: string) {
    super(message);
    this.why = why;
  }
}

/** What a referee needs of a game. */
type Referee<World> = Pick<Game<World>, "begin" | "step" | "hash" | "build"> &
  Partial<Pick<Game<World>, "save">>;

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
      open: false,
      occupants: [],
    })),
  };
}

/** Reads what follows the result, if anything does. */
export function readRemarks(from: Reader): Remarks | undefined {
  if (from.remaining === 0) return undefined;
  return { reissuedAt: from.list(() => ({ seat: from.u8(), turns: from.u32() })) };
}

/** Adds what follows the remarks to `result`, if anything does. */
export function readOccupancies(from: Reader, result: MatchResult): void {
  if (from.remaining === 0) return;
  from.list(() => {
    const seat = result.seats[from.u8()];
    if (!seat) throw new Malformed("the occupants of a seat that the match does not have");
    seat.open = from.bool();
    seat.occupants = from.list(() => ({
      player: from.option(() => from.string()),
      fromTurn: from.option(() => from.u32()),
      exit: from.option(() => from.oneOf(EXITS)),
      noShow: from.bool(),
    }));
  });
}

/** Reads what follows the occupancies. */
export function readWonSnapshots(from: Reader): NonNullable<Remarks["snapshots"]> {
  const snapshots = from.list(() => ({
    turn: from.u32(),
    hash: from.hash(),
    seats: seatsOf([...from.bytes()]),
  }));
  const digests = from.remaining > 0 ? from.list(() => from.option(() => from.fixed(32))) : [];
  return snapshots.map((it, at) => (digests[at] ? { ...it, digest: digests[at] } : it));
}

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
  const support = new Support();
  const ruling = judge(game, replay, outcomeOf, support);
  const turn = support.firstUnsupported(replay.spec?.build !== undefined);
  if (turn === null) return ruling;
  throw new AdjudicationError(
    "matches_no_seat",
    `this referee's world after turn ${turn} matches no seat's: either it is another build than the players', or they were all wrong`,
  );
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
  return judge(game, replay, outcomeOf, new Support());
}

function judge<World>(
  game: Referee<World>,
  { spec, turns, result, remarks }: Replay,
  outcomeOf: (world: World) => Uint8Array | null,
  support: Support,
): Ruling {
  const why = misfit(game.build, spec?.build);
  if (why !== null) throw new AdjudicationError("other_build", why);
  if (!result) {
    throw new AdjudicationError(
      "no_result",
      "the replay has no result: download it with ?version=2",
    );
  }
  const last = turns.at(-1);
  if (!last || !hasEvent(last, "ended")) {
    throw new AdjudicationError("incomplete", "the replay does not reach the end of the match");
  }
  const [world, reported] = [game.begin(spec), reportedHashes(turns, result, remarks)];
  const [spoke, lied] = [new Set<number>(), new Set<number>()];
  const [mistaken, formerLiars] = [new Set<number>(), new Set<Occupant>()];
  let outcome: Uint8Array | null = null;
  const rightAtTheEnd = new Set<number>();
  let [decidedAt, forgedAt] = [Infinity, Infinity];
  const unlisted = remarks?.unlisted && new UnlistedCheck(remarks.unlisted, turns.length);
  const flagged = new Set(
    turns.flatMap(({ items }) => items.flatMap((it) => (it.kind === "diverged" ? [it.turn] : []))),
  );
  const trueHashes = new Map<number, bigint>();
  for (const turn of turns) {
    game.step(world, turn);
    if (flagged.has(turn.number)) trueHashes.set(turn.number, game.hash(world));
    unlisted?.note(
      turn.number,
      () => game.hash(world),
      () => game.save?.(world),
    );
    const answer: Uint8Array | null = outcome === null ? outcomeOf(world) : null;
    // The answer may be a view of memory that the game writes again.
    if (answer) [outcome, decidedAt] = [Uint8Array.from(answer), turn.number];
    const hashes = reported.get(turn.number);
    if (!hashes) continue;
    const truth = game.hash(world);
    const won = remarks?.snapshots?.find((it) => it.turn === turn.number);
    const saved = won?.digest && game.save && blake3(game.save(world));
    const isFalse = ({ hash, digest }: Omit<Word, "seat">): boolean =>
      hash !== truth || (!!digest && !!saved && !equalBytes(digest, saved));
    if (hasEvent(turn, "ending")) {
      for (const { seat } of hashes) rightAtTheEnd.add(seat);
      for (const { seat } of hashes.filter(isFalse)) rightAtTheEnd.delete(seat);
    }
    for (const word of hashes) {
      const former = formerOccupant(result, word.seat, turn.number);
      const isLie = isFalse(word) && turn.number < forgedAt;
      if (!former) (isLie ? lied : isFalse(word) ? mistaken : spoke).add(word.seat);
      else if (isLie) formerLiars.add(former);
      const note = (claim: "hash" | "digest", isTrue: boolean) =>
        (isTrue || isLie) && support.note(former ?? word.seat, claim, turn.number, isTrue);
      note("hash", word.hash === truth);
      if (word.digest && saved) note("digest", equalBytes(word.digest, saved));
    }
    if (won && isFalse(won)) forgedAt = Math.min(forgedAt, turn.number);
  }
  const forgedFrom = unlisted?.forgedFrom() ?? null;
  if (forgedFrom !== null) {
    throw new AdjudicationError(
      "unlisted_forgery",
      `a snapshot from turn ${forgedFrom} on was forged, or this referee is another build than the players'; the match had too many snapshots to show which`,
    );
  }
  const ending = turns.find((turn) => hasEvent(turn, "ending"));
  for (const [seat, { outcome: said, turnsAtOutcome }] of result.seats.entries()) {
    if (said === null) continue;
    spoke.add(seat);
    const wasDecided = decidedAt < (turnsAtOutcome ?? 0);
    const isTrue = outcome !== null && wasDecided && equalBytes(said, outcome);
    const mayBeMisled = forgedAt < (turnsAtOutcome ?? 0);
    if (!isTrue) {
      rightAtTheEnd.delete(seat);
      (mayBeMisled ? mistaken : lied).add(seat);
    }
    const turn = Math.min(Math.max((turnsAtOutcome ?? 0) - 1, 0), ending?.number ?? Infinity);
    if (isTrue || !mayBeMisled) support.note(seat, "outcome", turn, isTrue);
  }
  const isSuspended = turns.some(suspends);
  // A game may take any requested `ending` for its whistle, but a suspension's decides nothing.
  if (ending && decidedAt > ending.number - Number(isSuspended)) outcome = null;
  const honest = [...spoke]
    .filter((it) => !lied.has(it) && !mistaken.has(it))
    .sort((a, b) => a - b);
  const dishonest = [...lied].sort((a, b) => a - b);
  const recovered = dishonest.filter((seat) => rightAtTheEnd.has(seat));
  const { quitters, excused, unrelieved, leftUnplayed } = findAbsences(
    spec,
    turns,
    result,
    forgedAt,
    trueHashes,
  );
  // Whoever is away from a suspended match may return to its fork, and that may decide the game.
  const canBeQuit = outcome === null && !isSuspended;
  const forfeits = result.seats.flatMap(({ noShow, removed, occupants = [] }, seat) => {
    const isExcused = removed && !occupants.at(-1)?.exit;
    const isAbsent = !isExcused && (noShow || (canBeQuit && quitters.has(seat)));
    return lied.has(seat) || isAbsent ? [seat] : [];
  });
  const contenders = result.seats.filter(
    (it, seat) => !it.removed && !it.open && !forfeits.includes(seat) && !leftUnplayed.has(seat),
  );
  const isOpen = outcome === null && contenders.length >= 2;
  const resumeFrom =
    ending && isOpen && (isSuspended || !isRequestedEnding(ending)) ? ending.number : null;
  const formerOccupants = result.seats.flatMap(({ occupants = [] }, seat) =>
    occupants.slice(0, -1).flatMap((it) => {
      const hasQuit = canBeQuit && !excused.has(it);
      const isAbsent = it.exit !== "removed" && (it.noShow || hasQuit);
      if (it.exit === "substituted" && !(isAbsent && unrelieved.has(it))) return [];
      const dishonest = formerLiars.has(it);
      return [{ seat, player: it.player, dishonest, forfeits: dishonest || isAbsent }];
    }),
  );
  return { outcome, honest, dishonest, recovered, forfeits, resumeFrom, formerOccupants };
}

/** What a seat has said of the state after a turn. */
type Word = SeatHash & { digest?: Uint8Array };

/**
 * The hashes that a replay shows for each turn: those of divergences and snapshots, and the final ones.
 * Those that may be of a player whom the result does not list are left out.
 */
function reportedHashes(
  turns: Turn[],
  result: MatchResult,
  remarks?: Remarks,
): Map<number, Word[]> {
  const assignments: { seat: number; turn: number }[] = [];
  const reported = new Map<number, Word[]>();
  const add = (turn: number, hashes: Word[]) =>
    reported.set(turn, [...(reported.get(turn) ?? []), ...hashes]);
  let [start, ending] = [0, 0];
  for (const { number, items } of turns) {
    for (const item of items) {
      // What came before is a recorded log, which other players may have played.
      if (item.kind === "started") {
        reported.clear();
        start = number;
      } else if (item.kind === "assigned") assignments.push({ seat: item.seat, turn: number });
      else if (item.kind === "diverged") add(item.turn, item.hashes);
      else if (item.kind === "ending") ending = number;
      else if (item.kind === "ended") add(ending, item.hashes);
    }
  }
  for (const { turn, seats, ...said } of remarks?.snapshots ?? []) {
    const hashes = seats.map((seat) => ({ seat, ...said }));
    add(turn, hashes);
  }
  const omit = (seat: number, from: number, to: number) => {
    for (const [turn, hashes] of reported) {
      if (turn < from || turn >= to) continue;
      const others = hashes.filter((it) => it.seat !== seat);
      reported.set(turn, others);
    }
  };
  for (const { seat, turns } of remarks?.reissuedAt ?? []) {
    const earlier = assignments.filter((it) => it.seat === seat && it.turn < turns);
    omit(seat, earlier.at(-1)?.turn ?? 0, turns);
  }
  // A result lists no occupant who was replaced in a recorded log.
  for (const { seat, turn } of assignments) {
    if (!result.seats[seat]?.occupants.some((it) => it.fromTurn === turn)) omit(seat, 0, turn);
  }
  // A player whom a fork has put in an open seat may report the turns of whoever had it before.
  for (const [seat, { occupants = [] }] of result.seats.entries()) {
    for (const [at, { fromTurn }] of occupants.slice(1).entries()) {
      if (fromTurn === null || fromTurn > start) continue;
      const isAssigned = assignments.some((it) => it.seat === seat && it.turn === fromTurn);
      if (!isAssigned && occupants[at]!.exit !== "substituted") omit(seat, 0, fromTurn);
    }
  }
  return reported;
}
