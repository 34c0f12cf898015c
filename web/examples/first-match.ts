import { Client, formatHash, inputsOf, Runner, type Game, type Pass } from "ironfield";

const tug: Game<{ rope: number; pulls: number; clock: number }> = {
  begin: () => ({ rope: 0, pulls: 0, clock: 0 }),

  step(world, turn) {
    world.clock += 1;
    for (const { seat, payload } of inputsOf(turn)) {
      // An input is whatever bytes a player chose to send, so check it.
      const [strength = 0] = payload;
      if (payload.length !== 1 || strength < 1 || strength > 3 || world.pulls >= 100) continue;
      world.rope += seat % 2 === 0 ? -strength : strength;
      world.pulls += 1;
    }
  },

  hash: ({ rope, pulls, clock }) =>
    (BigInt(clock & 0xffff) << 48n) ^ (BigInt(pulls) << 32n) ^ BigInt(rope >>> 0),

  save: ({ rope, pulls, clock }) => new Uint8Array(Int32Array.of(rope, pulls, clock).buffer),

  load(state) {
    const [rope, pulls, clock] = new Int32Array(state.slice().buffer);
    if (state.length !== 12) throw new Error("this is not a saved tug of war");
    return { rope: rope!, pulls: pulls!, clock: clock! };
  },
};

async function play(pass: Pass): Promise<bigint> {
  const client = new Client(pass);
  const runner = new Runner(client, tug);
  while (!client.isOver) {
    await new Promise((frame) => setTimeout(frame, 16)); // In a page: requestAnimationFrame.
    runner.advance();
    for (let notice; (notice = client.nextNotice());) {
      if (notice.kind === "failed") throw notice.failure;
      else if (notice.kind === "input_saved") console.log(`the rope is at ${runner.world?.rope}`);
      else if (notice.kind === "interrupted") console.log(`Interrupted: ${client.lastError}`);
      else console.log(notice);
    }
    if (!runner.world || !client.canSend || client.playedTurns === 0) continue;
    // This stands in for a player's hands. Only the world must be deterministic.
    const winner = runner.world.rope < 0 ? "left wins" : "right wins";
    if (runner.world.pulls >= 100) client.finishWith(new TextEncoder().encode(winner));
    else if (Math.random() < 0.08) client.send(Uint8Array.of(1 + Math.floor(3 * Math.random())));
  }
  if (client.finalHash === null) throw new Error("this client left before the end");
  return client.finalHash;
}

const pass = process.argv[2];
if (!pass) throw new Error("give a pass");
console.log(`the final hash is ${formatHash(await play(JSON.parse(pass)))}`);
