// Draws the parts that never change in a match: the ground, the roads, the mines and the bases.

import { base, MAP_SIZE, MINES, place, RICH_MINE, type Point } from "../map.js";
import { scramble } from "../mix.js";
import { GOLD, seatColour } from "./palette.js";
import { circle, faded, fill, glow, offset, path, polygon, stroke, TURN } from "./shapes.js";
import type { Pen } from "./shapes.js";

const CENTRE = MINES[RICH_MINE]!;
const ROAD = "#212c3a";

export function drawGround(pen: Pen, seats: number): void {
  glow(pen, CENTRE, MAP_SIZE, "#24384a", 0.6);
  drawContours(pen);
  // In a large match, seats share a base. It is drawn once, for the first of them.
  const isFirst = (seat: number) => seat === 0 || place(seat, seats) !== place(seat - 1, seats);
  const owners = [...Array(seats).keys()].filter(isFirst);
  path(pen, MINES.slice(0, RICH_MINE));
  pen.closePath();
  stroke(pen, ROAD, 10);
  owners.forEach((seat) => {
    path(pen, [base(seat, seats), MINES[place(seat, seats)]!, CENTRE]);
    stroke(pen, ROAD, 26);
    stroke(pen, "#2f3d50", 1.5);
  });
  MINES.forEach((mine, index) => drawMine(pen, mine, index === RICH_MINE ? 1.6 : 1));
  owners.forEach((seat) => drawBase(pen, base(seat, seats), seat));
}

/**
 * Draws contour lines. They reach past the map, so that a wide screen is not empty at its sides.
 */
function drawContours(pen: Pen): void {
  const POINTS = 180;
  for (let radius = 90; radius < 1500; radius += 44) {
    const point = (index: number) => {
      const angle = (TURN * index) / POINTS;
      const swell = Math.sin(3 * angle + radius / 170) + 0.6 * Math.sin(7 * angle - radius / 110);
      return offset(CENTRE, angle, radius * (1 + 0.045 * swell));
    };
    path(pen, [...Array(POINTS + 1).keys()].map(point));
    stroke(pen, "#8fb4d90f", 1.5);
  }
}

function drawMine(pen: Pen, at: Point, size: number): void {
  circle(pen, at, 40 * size);
  fill(pen, ROAD);
  glow(pen, at, 62 * size, GOLD, 0.2);
  for (let index = 5; index >= 0; index--) {
    const noise = (scramble(at.x * 31 + at.y + index) & 0xff) / 256;
    const spot = offset(at, (TURN * (index + noise / 2)) / 5, index === 0 ? 0 : 16 * size);
    polygon(pen, spot, size * (index === 0 ? 13 : 6 + 4 * noise), 4);
    fill(pen, index === 0 ? GOLD : "#c99a2e");
    stroke(pen, "#3d3012", 1.5);
  }
}

function drawBase(pen: Pen, at: Point, seat: number): void {
  const colour = seatColour(seat);
  glow(pen, at, 150, colour, 0.2);
  polygon(pen, at, 54, 6);
  fill(pen, "#131b26");
  stroke(pen, colour, 3);
  polygon(pen, at, 42, 6);
  fill(pen, faded(colour, 0.16));
  pen.font = "700 36px Inter, system-ui, sans-serif";
  [pen.textAlign, pen.textBaseline, pen.fillStyle] = ["center", "middle", colour];
  pen.fillText(String(seat), at.x, at.y + 2);
}
