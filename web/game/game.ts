// Adapts the demo game to the SDK's `Game` interface.

import type { Game } from "ironfield";
import { decodeWorld, encodeWorld, hashWorld, partsOfWorld } from "./state.js";
import { newWorld, step, type World } from "./world.js";

export const referenceGame: Game<World> = {
  begin: newWorld,
  step,
  hash: hashWorld,
  save: encodeWorld,
  load: decodeWorld,
  parts: partsOfWorld,
};
