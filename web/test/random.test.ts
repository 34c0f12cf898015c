// A slow game that repeats two payloads and renews at any moment, while its seat changes hands in every way.

import { hexToBytes } from "@noble/hashes/utils.js";
import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { SendError, type Notice } from "../sdk/src/index.js";
import { WINDOW_INPUTS } from "./support/messages.js";
import { Reader, Writer } from "./support/postcard.js";
import { MATCH_ID, framed, isAside, items, scripted, type Edge } from "./support/script.js";

const [DISPLACED, BAD_TICKET] = [4, 7];
const [LEFT, ASSIGNED] = [items.left(0), Uint8Array.of(3, 0, 0)];
const [FINISH, LEAVE] = framed({ kind: "finish" }, { kind: "leave" });

const body = (frame: string) => new Reader(new Reader(hexToBytes(frame)).bytes());

function isLogin(frame: string): boolean {
  const from = body(frame);
  return isAside(frame) && from.fixed(9) && from.bytes()[0] === 0;
}

function play(t: TestContext, seed: number): void {
  let state = seed + 1;
  const draw = (below: number) => (state = (state * 48271) % (2 ** 31 - 1)) % below;
  t.mock.method(Math, "random", () => draw(1000) / 1000);
  const { client, dialed, log, stallPage } = scripted(t);
  const wait = (ms: number) => (stallPage(ms), t.mock.timers.tick(40));

  // The room. `holder` is the game's connection, while that has the seat.
  const room = { generation: 0, occupancy: 0, firstSeq: 0, lastSeq: 0, hasLaterLogin: false };
  let seat = { hasFinished: false, isLeaving: false, hasLeft: false };
  let holder: Edge | null = null;
  const waiting: { seq: number; payload: number }[] = [];
  const [events, landed] = [[] as Uint8Array[], new Set<number>()];
  const unread = new Map<Edge, (() => unknown)[]>();
  const say = (edge: Edge, word: () => unknown) =>
    unread.set(edge, [...(unread.get(edge) ?? []), word]);

  // The occupancy of the game's pass, and those in which it finished, left and gave each input.
  const game = { occupancy: 0, finished: -1, left: -1, sent: new Map<number, number>() };
  const [notices, played] = [[] as Notice[], [] as number[]];

  function unseat(why: number) {
    const edge = holder;
    [holder, waiting.length] = [null, 0];
    if (edge) say(edge, () => edge.bye(why));
  }

  function attach() {
    unseat(DISPLACED);
    return (room.firstSeq = Math.max(room.firstSeq, room.lastSeq) + 2 * WINDOW_INPUTS);
  }

  function greet(edge: Edge, hello: Reader, hasLogin: boolean) {
    const [, ticket, wantsSnapshot, next] = [hello.u8(), hello.string(), hello.u32(), hello.u32()];
    if (ticket !== `2.${room.generation}`) return say(edge, () => edge.bye(BAD_TICKET));
    if (hasLogin && room.hasLaterLogin) return say(edge, () => edge.bye(DISPLACED, "superseded:"));
    const welcome = { firstSeq: attach(), head: log.turns.length };
    [holder, room.hasLaterLogin] = [edge, false];
    say(edge, () => edge.welcome(welcome));
    const departure = new Writer().u32(12).u32(log.turns.length);
    if (seat.hasLeft) say(edge, () => edge.say(departure));
    return log.turns
      .slice(wantsSnapshot ? 0 : next)
      .forEach((it) => say(edge, () => edge.turns(it)));
  }

  function edgeReads(edge: Edge) {
    if (!edge.closed && edge.sends === 0) edge.open();
    const frames = edge.heardAll();
    for (const frame of frames) {
      const from = body(frame);
      const tag = from.u32();
      if (tag === 0) greet(edge, from, frames.some(isLogin));
      if (edge !== holder) continue;
      if (tag === 1 && from.u32() === 0) {
        const [seq, payload] = [from.u32(), from.bytes()[0]!];
        assert.equal(game.sent.get(seq), room.occupancy, "an old input");
        if (seq > room.lastSeq && !seat.isLeaving) waiting.push({ seq, payload });
      } else if (tag === 5 || frame === FINISH) {
        assert.ok(game.finished >= room.occupancy, "an old outcome");
        seat.hasFinished = true;
      } else if (frame === LEAVE) {
        assert.ok(game.left >= room.occupancy, "an old leave");
        seat.isLeaving = true;
      }
    }
  }

  function gameReads(edge: Edge, count: number) {
    for (const word of unread.get(edge)?.splice(0, count) ?? []) if (!edge.closed) word();
  }

  function gamePlays(requests: number) {
    for (let request; requests-- > 0 && (request = client.nextRequest());) {
      if (request.kind === "play") played.push(request.turn.number);
    }
  }

  function hasEnded() {
    for (let notice; (notice = client.nextNotice());) notices.push(notice);
    return notices.at(-1)?.kind === "ended";
  }

  function closeTurn() {
    const [edge, inputs] = [holder, waiting.splice(0)];
    if (seat.isLeaving && !seat.hasLeft) events.push(LEFT);
    [seat.hasLeft, room.lastSeq] = [seat.isLeaving, inputs.at(-1)?.seq ?? room.lastSeq];
    const turn = log.add(
      ...events.splice(0),
      ...inputs.map((it) => items.input(0, it.seq, [it.payload])),
    );
    if (!edge) return;
    inputs.forEach(({ seq }) => landed.add(seq));
    say(edge, () => edge.turns(turn));
  }

  function anotherGamePlays(payload: number, length: number) {
    const first = attach();
    room.hasLaterLogin = true;
    waiting.push(...Array.from({ length }, (_, at) => ({ seq: first + at, payload })));
    closeTurn();
  }

  function reissue() {
    unseat(BAD_TICKET);
    [room.generation, room.hasLaterLogin] = [room.generation + 1, false];
  }

  function assign() {
    reissue();
    events.push(...(seat.hasLeft ? [] : [LEFT]), ASSIGNED);
    seat = { hasFinished: false, isLeaving: false, hasLeft: false };
    room.occupancy++;
  }

  function renew() {
    const { occupancy, generation } = room;
    game.occupancy = occupancy;
    client.renew({ match_id: MATCH_ID, seat: 0, occupancy, ticket: `2.${generation}`, edges: [] });
  }

  function send(payload: number, count = 1) {
    for (
      ;
      count > 0 && client.canSend && client.stats().inputsWaiting < 4 * WINDOW_INPUTS;
      count--
    ) {
      game.sent.set(client.send(Uint8Array.of(payload)), game.occupancy);
    }
  }

  function finish() {
    try {
      client.finishWith(Uint8Array.of(1));
      game.finished = game.occupancy;
    } catch (error) {
      assert.deepEqual(error, new SendError("over"));
    }
  }

  function leave() {
    client.leave();
    game.left = game.occupancy;
  }

  function step() {
    const [roll, payload, edge] = [draw(100), draw(2), dialed.at(draw(5) ? -1 : -2) ?? dialed[0]!];
    if (roll < 18) edgeReads(edge);
    else if (roll < 40) gameReads(edge, 1 + draw(4));
    else if (roll < 52) closeTurn();
    else if (roll < 68) send(payload);
    else if (roll < 76) gamePlays(1);
    else if (roll < 82) wait(draw(150));
    else if (roll < 90) renew();
    else if (roll < 92) edge.reset();
    else if (roll < 94) anotherGamePlays(payload, draw(4));
    else if (roll < 95) reissue();
    else if (roll < 97) assign();
    else if (roll < 98) finish();
    else if (roll < 99 && draw(2)) leave();
    else if (draw(6) === 0) send(payload, 3 * WINDOW_INPUTS);
  }

  /** Lets everything arrive, and renews a game that has failed. */
  function calm() {
    for (let round = 0; round < 20; round++) {
      renew();
      wait(200);
      closeTurn();
      for (const edge of [...dialed]) {
        edgeReads(edge);
        gameReads(edge, Infinity);
      }
      gamePlays(Infinity);
    }
  }

  renew();
  for (let steps = 0; steps < 400 && !hasEnded(); steps++) step();
  if (!hasEnded()) calm();
  assert.equal(hasEnded(), game.left === game.occupancy);
  if (!hasEnded()) {
    const seq = client.send(Uint8Array.of(0));
    game.sent.set(seq, game.occupancy);
    calm();
    assert.ok(landed.has(seq) && !hasEnded(), "it has no say");
    assert.equal(seat.hasFinished, game.finished === game.occupancy);
    assert.deepEqual(played, [...log.turns.keys()]);
  }
  const told = notices.filter(({ kind }) => kind === "input_saved" || kind === "input_lost");
  assert.equal(told.length, game.sent.size);
  [...game.sent.keys()].forEach((seq, at) =>
    assert.deepEqual(told[at], { kind: landed.has(seq) ? "input_saved" : "input_lost", seq }),
  );
  client.close();
}

test("a game that renews at random keeps its say, and is told the truth of each input", (t) => {
  for (let seed = 0; seed < 300; seed++) {
    assert.doesNotThrow(() => play(t, seed), `seed ${seed}`);
    t.mock.reset();
  }
});
