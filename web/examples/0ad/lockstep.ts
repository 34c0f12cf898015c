// All the code that connects 0 A.D. to Ironfield. One Ironfield turn is one turn of the engine, an
// input is one of the engine's commands as JSON, and the match's `setup` is the game's settings.

import { createHash } from "node:crypto";
import { inputsOf, type Client, type Request } from "ironfield";
import type { Command, Engine } from "./engine.js";

/** Sends a command. It takes effect in every engine, this player's too, when its turn comes back. */
export function send(client: Client, command: Command): void {
  client.send(Buffer.from(JSON.stringify(command)));
}

/** Carries out one of the SDK's requests. */
export async function perform(request: Request, client: Client, engine: Engine): Promise<void> {
  switch (request.kind) {
    case "begin":
      return engine.begin(request.spec.setup);
    case "play":
      return engine.step(
        inputsOf(request.turn).flatMap(({ seat, payload }) => {
          const command = parse(payload);
          // The server says whose input this is, so nobody can command another player's units.
          return command ? [{ player: seat + 1, command }] : [];
        }),
      );
    case "hash": {
      const digest = createHash("sha256").update(engine.state).digest();
      return client.report(request.turn, digest.readBigUInt64BE());
    }
    case "save":
    case "restore":
      throw new Error("the engine cannot save or load, so the match must have no snapshots");
  }
}

/** An input is whatever bytes a player chose to send. Every engine skips the same invalid ones. */
function parse(payload: Uint8Array): Command | null {
  try {
    const command = JSON.parse(Buffer.from(payload).toString());
    return typeof command?.type === "string" ? command : null;
  } catch {
    return null;
  }
}
