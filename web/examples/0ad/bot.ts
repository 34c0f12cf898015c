// A stand-in for a human player. It builds a town and trains an army, and player 1 then attacks.
//
// It uses `Math.random` on purpose: its choices reach the engines only as inputs, so the engines
// can agree only if every input reaches each of them in the same turn.

import type { Command } from "./engine.js";

const ATTACK_AFTER_MS = 130_000;
const BUILDINGS = ["house", "house", "house", "barracks", "farmstead", "storehouse", "forge"];
const SOLDIERS = ["infantry_spearman_b", "infantry_spearman_b", "cavalry_javelineer_b"];

interface Entity {
  id: number;
  owner: number;
  template: string;
  position?: [x: number, z: number];
  idle?: boolean;
  trainingQueue?: unknown[];
}

/** Returns a command for `player` in the world that `state` describes, or `null` to do nothing. */
export function chooseCommand(state: string, player: number): Command | null {
  const world: { timeElapsed: number; entities: Record<string, Entity> } = JSON.parse(state);
  const find = (owner: number, template: RegExp) =>
    Object.values(world.entities).filter(
      (entity) => entity.owner === owner && entity.position && template.test(entity.template),
    );
  const [[home], [enemy]] = [find(player, /civil_centre/), find(3 - player, /civil_centre/)];
  if (!home || !enemy) return null;
  const civilisation = home.template.split("/")[1];
  const soldiers = find(player, /infantry|cavalry/);

  const attack = () => {
    const entities = soldiers.filter(({ idle }) => idle).map(({ id }) => id);
    const [x, z] = enemy.position!;
    const targetClasses = { attack: ["Unit"] };
    return entities.length > 0 && { type: "attack-walk", entities, x, z, targetClasses };
  };
  const train = () => {
    const building = pick(find(player, /^structures.*(civil_centre|barracks)/))!;
    const template = `units/${civilisation}/${pick(SOLDIERS)}`;
    const isFree = !building.trainingQueue?.length;
    return isFree && { type: "train", entities: [building.id], template, count: 5 };
  };
  const build = () => {
    const workers = find(player, /female|infantry/).filter(({ idle }) => idle);
    const entities = workers.slice(0, 3).map(({ id }) => id);
    const [direction, distance] = [2 * Math.PI * Math.random(), 36 + 20 * Math.random()];
    const x = home.position![0] + distance * Math.cos(direction);
    const z = home.position![1] + distance * Math.sin(direction);
    const template = `structures/${civilisation}/${pick(BUILDINGS)}`;
    const site = { template, x, z, angle: 0.75 * Math.PI, autorepair: true };
    return entities.length > 0 && { type: "construct", entities, ...site };
  };
  const attacks = player === 1 && world.timeElapsed > ATTACK_AFTER_MS;
  return pick([train, attacks ? attack : build])!() || null;
}

function pick<T>(choices: T[]): T | undefined {
  return choices[Math.floor(Math.random() * choices.length)];
}
