// Mouse controls. Click or drag to select units. Then click on the ground to move them, or on a
// mine to work it.

import { distance, MINES, onMap, type Point } from "../map.js";
import type { Move } from "../move.js";
import { UNITS_PER_SEAT, type World } from "../world.js";

const EVERY_UNIT = (1 << UNITS_PER_SEAT) - 1;
const UNIT_HIT = 16;
const MINE_HIT = 40;
/** A press that moves less than this is a click. */
const DRAG_MIN = 12;

export class Controls {
  /** The selected units. Bit `n` stands for the seat's unit number `n`. */
  selection = EVERY_UNIT;
  drag: { from: Point; to: Point } | null = null;

  constructor(readonly seat: number) {}

  isSelected(index: number): boolean {
    const rank = index - this.seat * UNITS_PER_SEAT;
    return rank >= 0 && rank < UNITS_PER_SEAT && ((this.selection >> rank) & 1) === 1;
  }

  press(at: Point): void {
    this.drag = { from: at, to: at };
  }

  move(to: Point): void {
    if (this.drag) this.drag.to = to;
  }

  /** Handles the release of the button, and returns the move that it gave, if any. */
  release(to: Point, world: World): Move | null {
    const from = this.drag?.from;
    this.drag = null;
    if (!from) return null;
    if (distance(from, to) >= DRAG_MIN) {
      const inside = (at: Point) =>
        (at.x - from.x) * (at.x - to.x) <= 0 && (at.y - from.y) * (at.y - to.y) <= 0;
      this.selection = this.own(world, inside) || EVERY_UNIT;
      return null;
    }
    const hit = this.own(world, (at) => distance(at, to) <= UNIT_HIT);
    if (hit === 0) return this.command(to);
    this.selection = hit;
    return null;
  }

  command(to: Point): Move {
    const [units, mine] = [this.selection, MINES.findIndex((at) => distance(at, to) <= MINE_HIT)];
    if (mine >= 0) return { kind: "gather", units, mine };
    return { kind: "march", units, to: onMap(Math.round(to.x), Math.round(to.y)) };
  }

  private own(world: World, picks: (at: Point) => boolean): number {
    return world.units
      .slice(this.seat * UNITS_PER_SEAT, (this.seat + 1) * UNITS_PER_SEAT)
      .reduce((mask, unit, rank) => mask | (unit.health && picks(unit.at) ? 1 << rank : 0), 0);
  }
}
