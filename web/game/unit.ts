// One unit, and what it does when nobody is fighting it.

import { formation, MINES, RICH_MINE, type Point } from "./map.js";

export const HEALTH_MAX = 100;
export const SPEED = 6;
export const NO_FOE = -1;
const DIG_TURNS = 15;

/** A unit's possible jobs. An entry's index is its number in a saved state. */
export const JOBS = ["march", "gather", "carry"] as const;

export interface Unit {
  at: Point;
  goal: Point;
  /** The unit's health, which is 0 while it is dead. */
  health: number;
  job: (typeof JOBS)[number];
  /** The mine that the unit works, as an index into `MINES`. */
  mine: number;
  /** The index of the unit that it is fighting, or `NO_FOE`. */
  foe: number;
  /** How many turns the unit has spent digging or, if it is dead, waiting to respawn. */
  timer: number;
}

export function born(home: Point, mine: number, rank: number): Unit {
  return { at: formation(home, rank), health: HEALTH_MAX, ...gathering(mine, rank) };
}

export function gather(unit: Unit, mine: number, rank: number): void {
  Object.assign(unit, gathering(mine, rank));
}

function gathering(mine: number, rank: number): Omit<Unit, "at" | "health"> {
  return { goal: formation(MINES[mine]!, rank), job: "gather", mine, foe: NO_FOE, timer: 0 };
}

export function march(unit: Unit, to: Point, rank: number): void {
  Object.assign(unit, { goal: formation(to, rank), job: "march", foe: NO_FOE, timer: 0 });
}

/** Does the next step of its job at its goal. Returns the gold that it delivered. */
export function arrive(unit: Unit, home: Point, rank: number): number {
  if (unit.job === "carry") {
    gather(unit, unit.mine, rank);
    unit.health = HEALTH_MAX;
    return unit.mine === RICH_MINE ? 40 : 10;
  }
  if (unit.job === "gather") {
    if (unit.timer < DIG_TURNS) unit.timer += 1;
    else [unit.job, unit.goal] = ["carry", formation(home, rank)];
  }
  return 0;
}
