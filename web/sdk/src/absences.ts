// Finds out which players went from a match, or never came, while it went on without them.

import type { MatchResult, Occupant } from "./result.js";
import type { MatchSpec } from "./spec.js";
import type { Turn } from "./turn.js";

/** A lagging player whose last input is no older than this when it is replaced was still playing. */
const PLAYING_WITHIN_S = 3;

/** Who would be a quitter, if the game was never decided. */
interface Absences {
  /**
   * The seats that left, or were dropped and did not come back, while the match went on without them.
   * The last to go had nobody left to play, and so is no quitter. A seat that left a recorded log cannot
   * come back, so the match that goes on from that log always goes on without it.
   *
   * One that went after a forgery is no quitter either, since its game may have shown the match to be over.
   * Nor is a substitute that has not had its time to come.
   */
  quitters: Set<number>;
  /** The former occupants who are excused in these ways. */
  excused: Set<Occupant>;
  /** The players who had gone or were no-shows when they got a substitute, who then never came. */
  unrelieved: Set<Occupant>;
  /** The seats that left without ever being in play. */
  leftUnplayed: Set<number>;
}

/** The occupant who had the seat at `turn`, unless that is the last. */
export function formerOccupant(
  result: MatchResult,
  seat: number,
  turn: number,
): Occupant | undefined {
  const occupants = result.seats[seat]?.occupants ?? [];
  return occupants.find((_, at) => turn < (occupants[at + 1]?.fromTurn ?? 0));
}

export function findAbsences(
  spec: MatchSpec,
  turns: Turn[],
  result: MatchResult,
  forgedAt: number,
): Absences {
  const [quitters, excused, unrelieved] = [
    new Set<number>(),
    new Set<Occupant>(),
    new Set<Occupant>(),
  ];
  const replaced = new Map<Occupant, number>();
  let [playing, goneAt, ending] = [new Set<number>(), new Map<number, number>(), 0];
  const droppedAt = new Map<number, number>();
  /** For each seat that lags, or did so until it was dropped, since when it sends no input, and has stopped playing. */
  const laggingFrom = new Map<number, { quiet: number; stopped: number }>();
  const [played, left, leftBeforeStart] = [new Set<number>(), new Set<number>(), new Set<number>()];
  const isDue = (substitute: Occupant, turn: number): boolean =>
    (substitute.fromTurn ?? 0) + spec.startTimeoutS * spec.turnHz <= turn;
  /** If the seat was already empty when `player` took it as a substitute, the one who left it so. */
  const absenteeOf = (
    seat: number,
    player: Occupant,
    sign: "quiet" | "stopped",
  ): Occupant | undefined => {
    const all = result.seats[seat]!.occupants;
    const gone = goneAt.has(seat)
      ? Math.min(laggingFrom.get(seat)?.[sign] ?? Infinity, goneAt.get(seat)!)
      : undefined;
    let absentee: Occupant | undefined;
    for (let at = all.indexOf(player) - 1; all[at]?.exit === "substituted"; at--) {
      const isNoShow = all[at]!.noShow && !played.has(seat);
      if (gone === undefined ? isNoShow : gone < (all[at + 1]!.fromTurn ?? 0)) absentee = all[at];
    }
    return absentee;
  };
  for (const { number, items } of turns) {
    for (const item of items) {
      if (item.kind !== "input" || !laggingFrom.has(item.seat)) continue;
      laggingFrom.set(item.seat, {
        quiet: number,
        stopped: number + PLAYING_WITHIN_S * spec.turnHz,
      });
    }
    for (const item of items) {
      if (item.kind === "started") {
        for (const [seat, gone] of goneAt) {
          if (left.has(seat) && gone <= forgedAt) leftBeforeStart.add(seat);
        }
        [playing, goneAt] = [new Set(item.present), new Map()];
        for (const seat of played) if (!left.has(seat)) played.delete(seat);
        for (const seat of playing) played.add(seat);
        replaced.clear();
        laggingFrom.clear();
      } else if (item.kind === "lagging") {
        for (const seat of playing) if (!item.seats.includes(seat)) laggingFrom.delete(seat);
        // It may have gone before this turn, in a pause in which it was also reissued.
        for (const seat of item.seats)
          if (!laggingFrom.has(seat))
            laggingFrom.set(seat, { quiet: Math.max(number - 1, 0), stopped: number });
      } else if (item.kind === "ending") ending = number;
      else if (item.kind === "joined") {
        playing.add(item.seat);
        played.add(item.seat);
        goneAt.delete(item.seat);
        laggingFrom.delete(item.seat);
      } else if (item.kind === "assigned") {
        const [former, gone] = [
          formerOccupant(result, item.seat, number - 1),
          goneAt.get(item.seat),
        ];
        const absentee = former && absenteeOf(item.seat, former, "stopped");
        if (absentee) unrelieved.add(absentee);
        if (former && absenteeOf(item.seat, former, "quiet") && !isDue(former, number))
          excused.add(former);
        for (const player of [absentee, former]) {
          if (player && gone !== undefined) replaced.set(player, gone);
        }
        for (const seats of [goneAt, played, left, leftBeforeStart]) seats.delete(item.seat);
        laggingFrom.delete(item.seat);
      } else if (item.kind === "left" || item.kind === "dropped") {
        if (item.kind === "left" && playing.has(item.seat)) laggingFrom.delete(item.seat);
        if (playing.delete(item.seat)) goneAt.set(item.seat, number);
        if (item.kind === "dropped") droppedAt.set(item.seat, number);
        else left.add(item.seat);
      }
    }
  }
  const last = playing.size === 0 ? Math.max(...goneAt.values(), ...replaced.values()) : ending;
  for (const [player, gone] of replaced) {
    if ((playing.size === 0 && gone === last) || gone > forgedAt) excused.add(player);
  }
  // A drop may itself end the match, if the seats that stay have finished.
  const hasQuit = ([seat, turn]: [number, number]) =>
    turn <= forgedAt && (turn < last || (playing.size > 0 && droppedAt.get(seat) === turn));
  goneAt = new Map([...goneAt].filter(hasQuit));
  for (const [seat, { player, occupants = [] }] of result.seats.entries()) {
    const occupant = occupants.at(-1);
    const absentee = occupant && absenteeOf(seat, occupant, "stopped");
    if (absentee) unrelieved.add(absentee);
    const relieved = occupant && absenteeOf(seat, occupant, "quiet");
    if (goneAt.has(seat) && (!relieved || isDue(occupant, ending))) quitters.add(seat);
    // Only a log that named its players has said whom an official removed.
    if (leftBeforeStart.has(seat) && player != null) quitters.add(seat);
  }
  const leftUnplayed = new Set([...left].filter((seat) => !played.has(seat)));
  return { quitters, excused, unrelieved, leftUnplayed };
}
