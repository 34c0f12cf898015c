// States of the smallest, a usual and the largest size, in WebAssembly's 32 bits, against scripted edges.

import assert from "node:assert/strict";
import { randomFillSync } from "node:crypto";
import { test, type TestContext } from "node:test";
import { initSync } from "../sdk/core/client.js";
import { Client } from "../sdk/src/index.js";
import { Reader, Writer } from "./support/postcard.js";
import { writeSpec } from "./support/replays.js";
import { Edge, MATCH_ID } from "./support/script.js";

const STATE_BYTES_MAX = 64 << 20;
const [VOUCH, UPLOAD] = [2, 3];

/** Keeps a client's vote and the chunks of its upload. */
class Collector extends Edge {
  claim: Uint8Array = new Uint8Array();
  chunks: Uint8Array[] = [];
  longestMessage = 0;

  override send(message: Uint8Array): void {
    this.longestMessage = Math.max(this.longestMessage, message.length);
    for (const frames = new Reader(message); frames.remaining > 0;) {
      const body = new Reader(frames.bytes());
      const action = body.u8() === 1 ? body.u8() : null;
      if (action === VOUCH) this.claim = body.fixed(body.remaining);
      if (action !== UPLOAD) continue;
      const [turn] = [body.u32(), body.u32(), body.u32()];
      if (turn === 0) this.chunks.push(body.bytes());
    }
  }
}

/** A player that has been welcomed to a match of `head` turns. */
function join(t: TestContext, head = 0) {
  const edge = new Collector("a");
  const pass = { match_id: MATCH_ID, seat: 0, ticket: "T", edges: [{ node: 1, websocket: "a" }] };
  const client = new Client(pass, { standby: false, dial: () => edge as never });
  t.after(() => client.close());
  const spec = writeSpec(new Writer().u32(1), { snapshotBytesMax: STATE_BYTES_MAX });
  edge.open().say(spec.u8(1).u8(0).u32(head).u32(0).u32(400));
  return { client, edge };
}

for (const len of [0, 1 << 20, STATE_BYTES_MAX]) {
  test(`a state of ${len} bytes goes up in messages that an edge accepts, and comes down whole`, (t) => {
    t.mock.method(performance, "now", () => 0);
    const state = randomFillSync(new Uint8Array(len));
    const { client, edge } = join(t);
    const lent = state.slice();
    client.save(0, 1n, lent);
    lent.fill(0);
    edge.say(new Writer().u32(5).u32(0));
    for (let answered = 0; answered < edge.chunks.length;) {
      const pongs = new Writer();
      for (; answered < edge.chunks.length; answered++) pongs.bytes(Uint8Array.of(7, 1));
      edge.sayRaw(pongs.finish());
    }
    assert.ok(edge.longestMessage <= 128 << 10, `a message has ${edge.longestMessage} bytes`);

    const joiner = join(t, 1);
    const packedLen = edge.chunks.reduce((sum, it) => sum + it.length, 0);
    joiner.edge.say(new Writer().u32(2).fixed(edge.claim).hash(0n).u32(packedLen));
    for (const chunk of edge.chunks) joiner.edge.say(new Writer().u32(3).bytes(chunk));
    const request = joiner.client.nextRequest();
    assert.ok(request?.kind === "restore" && Buffer.compare(request.state, state) === 0);
  });
}

test("saved states take none of the 4 GiB that a process's clients share", (t) => {
  const state = new Uint8Array(16 << 20);
  join(t).client.save(0, 1n, state);
  // The module has been started, so this only returns it.
  const { memory } = initSync({ module: new Uint8Array() });
  const before = memory.buffer.byteLength;
  // They are more than the room that the tests above have left in it.
  for (let count = 0; count < 24; count++) join(t).client.save(0, 1n, state);
  assert.equal(memory.buffer.byteLength, before);
});

test("a state that is no array of bytes is refused, and not taken for an empty one", (t) => {
  const { client, edge } = join(t);
  for (const state of [Promise.resolve(Uint8Array.of(1)), undefined, "{}", Float64Array.of(0.5)])
    assert.throws(() => client.save(0, 1n, state as never), TypeError);
  assert.equal(edge.claim.length, 0);
});
