// Saves, loads and hashes a world. The saved form is little-endian 32-bit words, followed by
// padding made from the seed.

import { MAP_SIZE, MINES, type Point } from "./map.js";
import { absorb, MIX_START, scramble, type Mix } from "./mix.js";
import { JOBS, type Unit } from "./unit.js";
import { LEVEL_MAX, SEATS_MAX, STANDINGS, UNITS_PER_SEAT } from "./world.js";
import type { Player, World } from "./world.js";

/** Padding is this many bytes of noise, then as many zeros, and so on. */
const RUN_BYTES = 512;

/** Where the high byte of `foe + 1` is, in the word of a unit's place. */
const FOE_SHIFT = 26;

export function hashWorld(world: World): bigint {
  return hashWords(wordsOf(world));
}

/** The hashes of the world's parts, which show where two worlds differ. */
export function partsOfWorld(world: World): [string, bigint][] {
  const [words, units] = [wordsOf(world), 6 + 3 * world.players.length];
  return [
    ["clock", hashWords(words.slice(0, 4))],
    ["players", hashWords(words.slice(6, units))],
    ["units", hashWords(words.slice(units))],
    ["history", hashWords(words.slice(4, 6))],
  ];
}

function hashWords(words: number[]): bigint {
  const mix: Mix = [...MIX_START];
  for (const word of words) absorb(mix, word);
  return (BigInt(scramble(mix[0])) << 32n) | BigInt(scramble(mix[1]));
}

export function encodeWorld(world: World): Uint8Array {
  const words = wordsOf(world);
  const len = Math.max(4 * words.length, world.stateBytes);
  // The buffer has room for the last run of noise to overshoot.
  const out = new DataView(new ArrayBuffer(len + RUN_BYTES));
  words.forEach((word, index) => out.setUint32(4 * index, word, true));
  let counter = world.seed;
  for (let run = 4 * words.length; run < len; run += 2 * RUN_BYTES) {
    for (let at = run; at < run + RUN_BYTES; at += 4) out.setUint32(at, scramble(++counter), true);
  }
  return new Uint8Array(out.buffer, 0, len);
}

/** Accepts only bytes that `encodeWorld` would give back, and throws on any others. */
export function decodeWorld(bytes: Uint8Array): World {
  const view = new DataView(bytes.buffer, bytes.byteOffset, bytes.length);
  let at = 0;
  const next = () => view.getUint32(4 * at++, true);
  const seats = next();
  check(seats >= 1 && seats <= SEATS_MAX);
  const count = seats * UNITS_PER_SEAT;
  const world: World = {
    stateBytes: next(),
    seed: next(),
    turns: next(),
    history: [next(), next()],
    players: Array.from({ length: seats }, () => readPlayer(next)),
    units: Array.from({ length: count }, () => readUnit(next, count)),
  };
  check(world.stateBytes <= bytes.length);
  const again = encodeWorld(world);
  check(again.length === bytes.length && again.every((byte, index) => byte === bytes[index]));
  return world;
}

function wordsOf({ players, units, ...world }: World): number[] {
  const words = [players.length, world.stateBytes, world.seed, world.turns, ...world.history];
  for (const { gold, kills, standing, level } of players) {
    words.push(gold, kills, STANDINGS.indexOf(standing) | (level << 8));
  }
  for (const { at, goal, health, job, mine, foe, timer } of units) {
    const task = (JOBS.indexOf(job) << 4) | mine;
    words.push(pointWord(at) | (((foe + 1) >> 8) << FOE_SHIFT), pointWord(goal));
    words.push(health | (task << 8) | ((foe & 0xff) << 16) | (timer << 24));
  }
  return words;
}

function pointWord({ x, y }: Point): number {
  return (y << 16) | x;
}

function readPlayer(next: () => number): Player {
  const [gold, kills, word] = [next(), next(), next()];
  const [standing, level] = [STANDINGS[word & 0xff], (word >>> 8) & 0xff];
  check(standing !== undefined && level <= LEVEL_MAX);
  return { gold, kills, standing, level };
}

function readUnit(next: () => number, count: number): Unit {
  const [first, goal, word] = [next(), readPoint(next()), next()];
  const at = readPoint(first % (1 << FOE_SHIFT));
  const [job, mine] = [JOBS[(word >>> 12) & 0xf], (word >>> 8) & 0xf];
  const foe = (((first >>> FOE_SHIFT) << 8) | (((word >>> 16) + 1) & 0xff)) - 1;
  check(job !== undefined && mine < MINES.length && foe < count);
  return { at, goal, health: word & 0xff, job, mine, foe, timer: word >>> 24 };
}

function readPoint(word: number): Point {
  const point = { x: word & 0xffff, y: word >>> 16 };
  check(point.x < MAP_SIZE && point.y < MAP_SIZE);
  return point;
}

function check(valid: boolean): asserts valid {
  if (!valid) throw new Error("these bytes are not a state of the reference game");
}
