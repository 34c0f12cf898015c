// The one map: bases on an outer ring, mines on an inner ring, and a rich mine in the middle.

/** The map's size. Both coordinates run from 0 to just below this. */
export const MAP_SIZE = 1024;

export type Point = Readonly<{ x: number; y: number }>;

const at = (x: number, y: number): Point => ({ x, y });

const BASES = [
  ...[at(200, 200), at(512, 72), at(824, 200), at(952, 512)],
  ...[at(824, 824), at(512, 952), at(200, 824), at(72, 512)],
];

/** The mines: one in front of each possible base, and then the rich one. */
export const MINES = [
  ...[at(328, 328), at(512, 252), at(696, 328), at(772, 512)],
  ...[at(696, 696), at(512, 772), at(328, 696), at(252, 512)],
  at(512, 512),
];

export const RICH_MINE = 8;

/** Returns which of the eight base positions a seat has. Seats are spread evenly round the ring. */
export function place(seat: number, seats: number): number {
  return Math.floor((seat * BASES.length) / seats) % BASES.length;
}

/** Returns the position of a seat's base, where its units spawn and deliver their gold. */
export function base(seat: number, seats: number): Point {
  return BASES[place(seat, seats)]!;
}

/** The Chebyshev distance, which is the longer of the distances along the two axes. */
export function distance(from: Point, to: Point): number {
  return Math.max(Math.abs(to.x - from.x), Math.abs(to.y - from.y));
}

export function towards(from: Point, to: Point, speed: number): Point {
  return at(
    from.x + clamp(to.x - from.x, -speed, speed),
    from.y + clamp(to.y - from.y, -speed, speed),
  );
}

/**
 * Returns a position near `point` for a seat's unit number `rank`, so that a squad is spread out.
 */
export function formation(point: Point, rank: number): Point {
  return onMap(point.x + (rank % 3) * 20 - 20, point.y + Math.floor(rank / 3) * 20 - 10);
}

export function onMap(x: number, y: number): Point {
  return at(clamp(x, 0, MAP_SIZE - 1), clamp(y, 0, MAP_SIZE - 1));
}

export function clamp(value: number, min: number, max: number): number {
  return Math.min(Math.max(value, min), max);
}
