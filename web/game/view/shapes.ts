// Drawing helpers. Lengths are in the map's own units.

import type { Point } from "../map.js";

export type Pen = CanvasRenderingContext2D;
export const TURN = 2 * Math.PI;

export function circle(pen: Pen, at: Point, radius: number, part = 1): void {
  pen.beginPath();
  pen.arc(at.x, at.y, radius, -TURN / 4, TURN * (part - 0.25));
}

export function offset(from: Point, angle: number, length: number): Point {
  return { x: from.x + Math.cos(angle) * length, y: from.y + Math.sin(angle) * length };
}

export function path(pen: Pen, points: Point[]): void {
  pen.beginPath();
  for (const { x, y } of points) pen.lineTo(x, y);
}

export function polygon(pen: Pen, at: Point, radius: number, sides: number): void {
  const corner = (index: number) => offset(at, TURN * (index / sides - 0.25), radius);
  path(pen, [...Array(sides).keys()].map(corner));
  pen.closePath();
}

export function fill(pen: Pen, colour: string | CanvasGradient): void {
  pen.fillStyle = colour;
  pen.fill();
}

export function stroke(pen: Pen, colour: string, width: number): void {
  pen.strokeStyle = colour;
  pen.lineWidth = width;
  pen.stroke();
}

/** `colour` is `#rrggbb`. */
export function faded(colour: string, opacity: number): string {
  return (
    colour +
    Math.round(255 * opacity)
      .toString(16)
      .padStart(2, "0")
  );
}

export function glow(pen: Pen, at: Point, radius: number, colour: string, opacity: number): void {
  const gradient = pen.createRadialGradient(at.x, at.y, 0, at.x, at.y, radius);
  gradient.addColorStop(0, faded(colour, opacity));
  gradient.addColorStop(1, faded(colour, 0));
  circle(pen, at, radius);
  fill(pen, gradient);
}
