import type { TestContext } from "node:test";
import WebSocket from "ws";
import { referenceGame } from "../../game/game.js";
import type { World } from "../../game/world.js";
import { Client, formatHash, hasEvent, Runner } from "../../sdk/src/index.js";
import type { Dial, Game, Notice, Pass, Turn } from "../../sdk/src/index.js";
import type { Api } from "./server.js";

/** A client that plays the reference game, and keeps what happened to it. Its game loop stops while `hangs` is set. */
export function join(
  t: TestContext,
  api: Api,
  pass: Pass,
  dial: Dial = (url) => new WebSocket(url, { ca: api.ca }),
  game: Game<World> = referenceGame,
) {
  const client = new Client(pass, { build: game.build, dial });
  const seen = {
    client,
    notices: [] as Notice[],
    sent: [] as number[],
    first: -1,
    hash: "",
    hangs: false,
  };
  const step = (world: World, turn: Turn) => {
    game.step(world, turn);
    if (seen.first < 0) seen.first = turn.number;
    if (hasEvent(turn, "ending")) seen.hash = formatHash(game.hash(world));
  };
  const runner = new Runner(client, { ...game, step });
  const timer = setInterval(() => {
    if (seen.hangs) return;
    runner.advance();
    for (let notice; (notice = client.nextNotice());) seen.notices.push(notice);
  }, 10);
  t.after(() => (clearInterval(timer), client.close()));
  return seen;
}
