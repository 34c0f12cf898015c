// Finds out which players went from a match, or never came, while it went on without them.

import type { MatchResult, Occupant } from "./result.js";
import type { MatchSpec } from "./spec.js";
import type { Turn } from "./turn.js";

/** Who would be a quitter, if the game was never decided. */
interface Absences {
  /**
   * The seats that left, or were dropped and did not come back, while the match went on without them.
   * The last to go had nobody left to play, and so is no quitter. A seat that left a recorded log cannot
   * come back, so the match that goes on from that log always goes on without it.
   *
   * One that went after a forgery is no quitter either, since its game may have shown the match to be over.
   * Nor is one that left after liars had outvoted it, since they can have a host make it leave.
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

/** Who answers for an empty seat. */
interface Blame {
  /** The occupant's forerunners who were quitters or no-shows already when they were replaced. */
  absentees: Occupant[];
  /** Whether the occupant itself does. */
  isOwn: boolean;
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

/** `trueHashes` has the true hash of each turn that a flag is about. */
export function findAbsences(
  spec: MatchSpec,
  turns: Turn[],
  result: MatchResult,
  forgedAt: number,
  trueHashes: Map<number, bigint>,
): Absences {
  const [quitters, excused, unrelieved] = [
    new Set<number>(),
    new Set<Occupant>(),
    new Set<Occupant>(),
  ];
  const replaced = new Map<Occupant, number>();
  let [playing, goneAt, ending] = [new Set<number>(), new Map<number, number>(), 0];
  const droppedAt = new Map<number, number>();
  /** The seats that a flag has outvoted though their hash was true, and those that then left. */
  const [outvoted, drivenOut] = [new Set<number>(), new Set<number>()];
  /** The last turn with an input of each seat, or that put it in play. */
  const seenAt = new Map<number, number>();
  const [played, left, leftBeforeStart] = [new Set<number>(), new Set<number>(), new Set<number>()];
  /**
   * Says which of a seat's occupants, up to the one at `place`, answer for its being empty at `turn`.
   *
   * `lagging` has no part in that. It looks the same for a slow game as for one that has gone, and after a
   * pause it may be about either side of a reissue.
   */
  const blame = (seat: number, place: number, turn: number, hasLeft: boolean): Blame => {
    const [all, gone] = [result.seats[seat]!.occupants, goneAt.get(seat)];
    const isSubstitute = (at: number): boolean => at > 0 && all[at - 1]!.exit === "substituted";
    /** Whether this occupant is a substitute that has not come, and at `now` still has time to. */
    const isAwaited = (at: number, now: number): boolean => {
      const from = isSubstitute(at) ? all[at]!.fromTurn : null;
      if (from === null || (seenAt.get(seat) ?? -1) >= from) return false;
      return now < from + spec.startTimeoutS * spec.turnHz;
    };
    const absentees: Occupant[] = [];
    for (let next = place; isSubstitute(next); next--) {
      const [forerunner, until] = [all[next - 1]!, all[next]!.fromTurn ?? 0];
      const isNoShow = forerunner.noShow && !played.has(seat);
      if (gone === undefined ? isNoShow : gone < until && !isAwaited(next - 1, until)) {
        absentees.push(forerunner);
      }
    }
    // One that leaves a seat for which nobody else answers has given up its time to come.
    return { absentees, isOwn: !isAwaited(place, turn) || (hasLeft && absentees.length === 0) };
  };
  for (const { number, items } of turns) {
    for (const item of items) {
      if (item.kind === "input") seenAt.set(item.seat, number);
      else if (item.kind === "started") {
        for (const [seat, gone] of goneAt) {
          if (left.has(seat) && gone <= forgedAt && !drivenOut.has(seat)) leftBeforeStart.add(seat);
        }
        outvoted.clear();
        [playing, goneAt] = [new Set(item.present), new Map()];
        for (const seat of played) if (!left.has(seat)) played.delete(seat);
        for (const seat of playing) played.add(seat);
        replaced.clear();
        for (const seat of playing) seenAt.set(seat, number);
      } else if (item.kind === "ending") ending = number;
      else if (item.kind === "diverged") {
        for (const { seat, hash } of item.hashes) {
          if (hash === trueHashes.get(item.turn) && item.minority?.includes(seat))
            outvoted.add(seat);
        }
      } else if (item.kind === "joined") {
        playing.add(item.seat);
        played.add(item.seat);
        goneAt.delete(item.seat);
        seenAt.set(item.seat, number);
      } else if (item.kind === "assigned") {
        const [all, gone] = [result.seats[item.seat]?.occupants ?? [], goneAt.get(item.seat)];
        const place = all.findIndex(
          (it, at) => it.exit !== "substituted" && all[at + 1]?.fromTurn === number,
        );
        const former = all[place];
        if (former) {
          const { absentees, isOwn } = blame(item.seat, place, number, former.exit === "left");
          if (!isOwn || drivenOut.has(item.seat)) excused.add(former);
          for (const player of absentees) unrelieved.add(player);
          for (const player of [...absentees, former]) {
            if (gone !== undefined) replaced.set(player, gone);
          }
        }
        for (const seats of [goneAt, played, left, leftBeforeStart, outvoted, drivenOut])
          seats.delete(item.seat);
      } else if (item.kind === "left" || item.kind === "dropped") {
        if (item.kind === "left" && playing.has(item.seat) && outvoted.has(item.seat))
          drivenOut.add(item.seat);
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
    const { absentees, isOwn } = blame(seat, occupants.length - 1, ending, left.has(seat));
    for (const absentee of absentees) unrelieved.add(absentee);
    if (goneAt.has(seat) && isOwn && !drivenOut.has(seat)) quitters.add(seat);
    // Only a log that named its players has said whom an official removed.
    if (leftBeforeStart.has(seat) && player != null) quitters.add(seat);
  }
  const leftUnplayed = new Set([...left].filter((seat) => !played.has(seat)));
  return { quitters, excused, unrelieved, leftUnplayed };
}
