// Makes a replay seekable. It keeps a copy of the world at intervals, so that any turn can be
// reached quickly from one of them.

import type { Replay } from "ironfield";
import { hashWorld } from "./state.js";
import { newWorld, step, type World } from "./world.js";

/** The number of turns between two kept worlds. An hour's match keeps 144 of them. */
const KEYFRAME_TURNS = 250;

export class Timeline {
  /** The world's hash after the turn that holds `ending`, once that has been played. */
  finalHash: { turn: number; hash: bigint } | null = null;
  private readonly keyframes: World[];
  private world: World;

  constructor(readonly replay: Replay) {
    this.world = newWorld(replay.spec);
    this.keyframes = [structuredClone(this.world)];
  }

  /** Returns the world after this many turns. The result is valid until the next call. */
  seek(turns: number): World {
    const nearest = Math.min(Math.floor(turns / KEYFRAME_TURNS), this.keyframes.length - 1);
    if (turns < this.world.turns || nearest * KEYFRAME_TURNS > this.world.turns) {
      this.world = structuredClone(this.keyframes[nearest]!);
    }
    for (const turn of this.replay.turns.slice(this.world.turns, turns)) {
      step(this.world, turn);
      if (turn.items.some(({ kind }) => kind === "ending")) {
        this.finalHash = { turn: turn.number, hash: hashWorld(this.world) };
      }
      if (this.world.turns === this.keyframes.length * KEYFRAME_TURNS) {
        this.keyframes.push(structuredClone(this.world));
      }
    }
    return this.world;
  }
}
