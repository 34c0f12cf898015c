// Adapts the demo game to the SDK's `PredictedGame` interface.

import type { PredictedGame } from "ironfield";
import { decodeWorld, encodeWorld, hashWorld, partsOfWorld } from "./state.js";
import { newWorld, step, type World } from "./world.js";

export const referenceGame: PredictedGame<World> = {
  begin: newWorld,
  step,
  hash: hashWorld,
  save: encodeWorld,
  load: decodeWorld,
  parts: partsOfWorld,
  copy: (world) => structuredClone(world),
  guess: step,
};
