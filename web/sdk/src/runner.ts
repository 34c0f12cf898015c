// Carries out a client's requests for any game that implements the five functions of `Game`.

import type { MatchSpec, Request, Turn } from "../core/client-types.js";
import type { Client, Parts } from "./client.js";
import { isRequestedEnding } from "./turn.js";

/** A deterministic game. Each function must depend on nothing but its arguments. */
export interface Game<World> {
  /** Creates the world from the match's seed and setup. */
  begin(spec: MatchSpec): World;
  /** Advances `world` by one turn, in place. */
  step(world: World, turn: Turn): void;
  /** Returns the world's hash, as an unsigned 64-bit number. */
  hash(world: World): bigint;
  /** Serialises the world. Equal worlds must give equal bytes. */
  save(world: World): Uint8Array;
  /** Deserialises a world. It must throw if `state` is not something that `save` returned. */
  load(state: Uint8Array): World;
  /** Optional. Hashes each part of the world, so that the API can name the first that diverged. */
  parts?(world: World): Parts;
  /** The name of this build of the game, as in the client's options. A referee needs it for matches that name a build. */
  build?: string;
}

/** How long a hidden page spends on requests at a time, so that it goes on reading its sockets. */
const HIDDEN_BUDGET_MS = 15;

/**
 * Keeps a game's world in sync with a match, by carrying out a client's requests. A hidden page has
 * no frames, so there the runner advances by itself. Otherwise the match would wait for this player.
 */
export class Runner<World> {
  /**
   * The world, or `null` until the match has been joined. It is replaced if a snapshot was wrong.
   */
  world: World | null = null;

  /** The runner takes every request of `client`, so nothing else should call `nextRequest`. */
  constructor(
    private readonly client: Client,
    private readonly game: Game<World>,
  ) {
    client.advanceWhileHidden(() => this.advance(HIDDEN_BUDGET_MS));
  }

  /**
   * Carries out the requests that are due. Call it once a frame. It stops after `budgetMs`, so that
   * a game that is catching up can still draw. It also stops before the turn that holds `ending`,
   * and after it if the backend asked for that, so that the game can give an outcome which rests on no
   * later turn.
   */
  advance(budgetMs = Infinity): void {
    const until = performance.now() + budgetMs;
    for (let request; (request = this.client.nextRequest());) {
      this.perform(request);
      if (performance.now() >= until || this.client.isEndingNext || isFinalWhistle(request)) return;
    }
  }

  private perform(request: Request): void {
    const { client, game } = this;
    const world = this.world!;
    switch (request.kind) {
      case "begin":
        return void (this.world = game.begin(request.spec));
      case "restore":
        this.world = tryLoad(game, request.state);
        return client.restored(this.world === null ? null : game.hash(this.world));
      case "play":
        return game.step(world, request.turn);
      case "hash":
      case "save": {
        const [{ turn }, hash] = [request, game.hash(world)];
        if (request.kind === "hash") client.report(turn, hash);
        else client.save(turn, hash, game.save(world));
        if (game.parts && client.seat !== null) client.reportParts(turn, hash, game.parts(world));
      }
    }
  }
}

function isFinalWhistle(request: Request): boolean {
  return request.kind === "play" && isRequestedEnding(request.turn);
}

export function tryLoad<World>(game: Game<World>, state: Uint8Array): World | null {
  try {
    return game.load(state);
  } catch {
    return null;
  }
}
