// The rules of the reference game: a port of crates/testing/demo-game that must reach the same hashes.
// A turn's items apply in order, then one unit looks for a foe, then every unit acts.

import type { Input, MatchEvent, MatchSpec, Turn } from "ironfield";
import { base, clamp, distance, place, towards } from "./map.js";
import { absorb, MIX_START, scramble, type Mix } from "./mix.js";
import { decodeMove } from "./move.js";
import { arrive, born, gather, march, NO_FOE, SPEED, type Unit } from "./unit.js";

export const SEATS_MAX = 250;
export const UNITS_PER_SEAT = 6;
export const LEVEL_MAX = 5;
export const REACH = 40;
const SIGHT = 140;
const REBIRTH_TURNS = 50;
const GOLD_PER_LEVEL = 200;
const STATE_BYTES_MAX = 64 << 20;

/** A player's possible standings. An entry's index is its number in a saved state. */
export const STANDINGS = ["expected", "present", "dropped", "left"] as const;

export interface Player {
  gold: number;
  kills: number;
  standing: (typeof STANDINGS)[number];
  level: number;
}

/** The whole state of a match. It is plain data, so `structuredClone` copies it. */
export interface World {
  /** The length that the canonical bytes are padded to. */
  stateBytes: number;
  seed: number;
  /** How many turns the world has played. */
  turns: number;
  /** A running hash of every input and every change of standing so far. */
  history: Mix;
  players: Player[];
  /** Seat 0's units, then seat 1's, and so on. */
  units: Unit[];
}

export function newWorld(spec: Pick<MatchSpec, "seats" | "seed" | "setup">): World {
  const seed = scramble(Number(spec.seed & 0xffffffffn) ^ scramble(Number(spec.seed >> 32n)));
  const seats = clamp(spec.seats, 1, SEATS_MAX);
  const player = (): Player => ({ gold: 0, kills: 0, standing: "expected", level: 0 });
  return {
    stateBytes: stateBytes(spec.setup),
    seed,
    turns: 0,
    history: [seed, MIX_START[1]],
    players: Array.from({ length: seats }, player),
    units: Array.from({ length: seats * UNITS_PER_SEAT }, (_, index) => newborn(index, seats)),
  };
}

export function step(world: World, turn: Pick<Turn, "items">): void {
  for (const item of turn.items) {
    if (item.kind === "input") obey(world, item);
    else applyEvent(world, item);
  }
  const count = world.units.length;
  lookAround(world, ((world.turns % count) * (count < 53 ? 53 : 1511)) % count);
  const luck = scramble(world.history[0] ^ world.turns);
  for (let index = 0; index < count; index++) act(world, index, luck);
  world.turns = (world.turns + 1) >>> 0;
}

export function seatOf(unitIndex: number): number {
  return Math.floor(unitIndex / UNITS_PER_SEAT);
}

export function upgradePrice(player: Player): number {
  return GOLD_PER_LEVEL << player.level;
}

export function canUpgrade(player: Player): boolean {
  return player.level < LEVEL_MAX && player.gold >= upgradePrice(player);
}

const SETUP = /^state_bytes=(\d+)$/;

/** Whether a match's `setup` says that it is played with the reference game. */
export function isReferenceGame(setup: string): boolean {
  return SETUP.test(setup);
}

function stateBytes(setup: string): number {
  const asked = Number(SETUP.exec(setup)?.[1] ?? 0);
  return asked < 2 ** 32 ? Math.min(asked, STATE_BYTES_MAX) : 0;
}

function newborn(index: number, seats: number): Unit {
  const seat = seatOf(index);
  return born(base(seat, seats), place(seat, seats), index % UNITS_PER_SEAT);
}

function obey(world: World, { seat, payload }: Input): void {
  absorb(world.history, (payload.length << 8) | seat);
  for (const byte of payload) absorb(world.history, byte);
  const [player, move] = [world.players[seat], decodeMove(payload)];
  if (!player) return;
  if (move.kind === "upgrade" && canUpgrade(player)) {
    player.gold -= upgradePrice(player);
    player.level += 1;
  } else if (move.kind === "march" || move.kind === "gather") {
    for (let rank = 0; rank < UNITS_PER_SEAT; rank++) {
      const unit = world.units[seat * UNITS_PER_SEAT + rank]!;
      if (!((move.units >> rank) & 1) || unit.health === 0) continue;
      if (move.kind === "march") march(unit, move.to, rank);
      else gather(unit, move.mine, rank);
    }
  }
}

function applyEvent(world: World, event: MatchEvent): void {
  if (event.kind === "started") {
    for (const seat of event.present) setStanding(world, seat, "present");
  } else if (event.kind === "joined") {
    setStanding(world, event.seat, "present");
  } else if (event.kind === "dropped" || event.kind === "left") {
    setStanding(world, event.seat, event.kind);
  }
}

function setStanding(world: World, seat: number, standing: Player["standing"]): void {
  absorb(world.history, (1 << 31) | (STANDINGS.indexOf(standing) << 8) | seat);
  const player = world.players[seat];
  if (player) player.standing = standing;
}

/** Picks the nearest enemy in sight. Among equally near ones, it picks the first. */
function lookAround({ units }: World, index: number): void {
  const looker = units[index]!;
  if (looker.health === 0) return;
  let nearest = SIGHT;
  looker.foe = NO_FOE;
  units.forEach((unit, other) => {
    const hostile = seatOf(other) !== seatOf(index) && unit.health > 0;
    const away = distance(looker.at, unit.at);
    if (hostile && away < nearest) [nearest, looker.foe] = [away, other];
  });
}

function act(world: World, index: number, luck: number): void {
  const [seat, seats] = [seatOf(index), world.players.length];
  const [unit, player] = [world.units[index]!, world.players[seat]!];
  if (unit.health === 0) {
    if (unit.timer < REBIRTH_TURNS) unit.timer += 1;
    else if (player.standing !== "left") world.units[index] = newborn(index, seats);
  } else if (unit.foe !== NO_FOE) {
    fight(world, index, luck);
  } else if (distance(unit.at, unit.goal) > 0) {
    unit.at = towards(unit.at, unit.goal, SPEED);
  } else {
    player.gold = (player.gold + arrive(unit, base(seat, seats), index % UNITS_PER_SEAT)) >>> 0;
  }
}

function fight(world: World, index: number, luck: number): void {
  const [unit, player] = [world.units[index]!, world.players[seatOf(index)]!];
  const enemy = world.units[unit.foe]!;
  const away = distance(unit.at, enemy.at);
  if (enemy.health === 0 || away >= SIGHT) {
    unit.foe = NO_FOE;
  } else if (away > REACH) {
    unit.at = towards(unit.at, enemy.at, SPEED);
  } else {
    const damage = 1 + player.level + ((luck >>> (index % 31)) & 3);
    enemy.health = Math.max(enemy.health - damage, 0);
    if (enemy.health === 0) {
      [enemy.timer, enemy.foe] = [0, NO_FOE];
      player.kills = (player.kills + 1) >>> 0;
    } else if (enemy.foe === NO_FOE) {
      enemy.foe = index;
    }
  }
}
