// Draws the units, interpolated between their positions before and after the last turn.

import { distance, type Point } from "../map.js";
import { HEALTH_MAX, SPEED, type Unit } from "../unit.js";
import { REACH, seatOf, type World } from "../world.js";
import { GOLD, seatColour } from "./palette.js";
import { circle, faded, fill, glow, offset, path, polygon, stroke, TURN } from "./shapes.js";
import type { Pen } from "./shapes.js";

export interface Scene {
  world: World;
  /** Where each unit was before the last turn. */
  before: Point[];
  /** The progress of the interpolation, from 0 to 1. */
  progress: number;
}

const RADIUS = 13;
const BLAST_TURNS = 8;

export function drawUnits(pen: Pen, scene: Scene, selected: (index: number) => boolean): void {
  const { world, progress } = scene;
  const spots = world.units.map((unit, index) => between(scene.before[index], unit.at, progress));
  world.units.forEach((unit, index) => {
    const [at, colour, foe] = [spots[index]!, seatColour(seatOf(index)), spots[unit.foe]];
    if (unit.health === 0) return drawBlast(pen, at, colour, (unit.timer + progress) / BLAST_TURNS);
    if (selected(index)) drawSelection(pen, at, unit);
    const faces = foe ?? unit.goal;
    drawBody(pen, at, Math.atan2(faces.y - at.y, faces.x - at.x), colour, unit);
    if (foe && distance(at, foe) <= REACH && (world.turns + index) % 3 > 0) {
      path(pen, [at, foe]);
      stroke(pen, faded(colour, 1 - 0.7 * progress), 3);
      glow(pen, foe, 16, "#ffffff", 0.7 * (1 - progress));
    }
  });
}

/**
 * Interpolates a position. A unit that moved further than it can walk has respawned, so it jumps.
 */
function between(from: Point | undefined, to: Point, part: number): Point {
  if (!from || distance(from, to) > SPEED) return to;
  return { x: from.x + (to.x - from.x) * part, y: from.y + (to.y - from.y) * part };
}

function drawBody(pen: Pen, at: Point, heading: number, colour: string, unit: Unit): void {
  if (unit.job === "march") {
    const corner = (turns: number, far: number) => offset(at, heading + TURN * turns, RADIUS * far);
    path(pen, [corner(0, 1.3), corner(0.38, 1.15), corner(0.5, 0.4), corner(0.62, 1.15)]);
    pen.closePath();
  } else {
    circle(pen, at, RADIUS * 0.72);
  }
  stroke(pen, "#0b1016", 5);
  fill(pen, colour);
  if (unit.job === "carry") {
    polygon(pen, at, 6.5, 4);
    stroke(pen, "#0b1016", 3);
    fill(pen, GOLD);
  }
  if (unit.health < HEALTH_MAX) {
    const bar = (part: number) => [0, part].map((x) => ({ x: at.x + 24 * x - 12, y: at.y - 20 }));
    path(pen, bar(1));
    stroke(pen, "#0b1016", 6);
    path(pen, bar(unit.health / HEALTH_MAX));
    stroke(pen, unit.health > 35 ? "#4cd18f" : "#ff6b74", 3);
  }
}

function drawSelection(pen: Pen, at: Point, unit: Unit): void {
  circle(pen, at, RADIUS + 5);
  stroke(pen, "#ffffffcc", 1.5);
  path(pen, [at, unit.goal]);
  stroke(pen, "#ffffff22", 1.5);
}

function drawBlast(pen: Pen, at: Point, colour: string, age: number): void {
  if (age >= 1) return;
  glow(pen, at, 20 + 30 * age, colour, 0.8 * (1 - age));
  circle(pen, at, 10 + 34 * Math.sqrt(age));
  stroke(pen, faded(colour, 1 - age), 3);
}
