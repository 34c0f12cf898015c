// What a game's playback makes of a flag.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Playback } from "../sdk/src/playback.js";
import type { MatchSpec } from "../sdk/src/spec.js";
import type { Turn } from "../sdk/src/turn.js";

test("a player is outvoted only if the flag has it in its minority", () => {
  const isOutvoted = (minority: number[]) => {
    const [playback, spec] = [new Playback(), { hashEveryTurns: 10 } as MatchSpec];
    const hashes = [7n, 1n, 7n, 7n, 7n].map((hash, seat) => ({ seat, hash }));
    const flag = {
      kind: "diverged",
      turn: 0,
      minority,
      hashes: [...hashes, { seat: 4, hash: 9n }],
    };
    playback.begin(spec);
    playback.push({ number: 0, bytes: [], items: [flag] } as unknown as Turn, 0);
    while (playback.next(0, spec, 1));
    return playback.desync?.isOutvoted;
  };
  assert.deepEqual([isOutvoted([1, 4]), isOutvoted([])], [true, false]);
});

test("a majority of those who have reported so far puts no game out of sync", () => {
  const desync = (minority: number[]) => {
    const [playback, spec] = [new Playback(), { seats: 5, hashEveryTurns: 10 } as MatchSpec];
    const hashes = [7n, 1n, 7n].map((hash, seat) => ({ seat, hash }));
    const flag = { kind: "diverged", turn: 0, minority, hashes };
    playback.begin(spec);
    playback.push({ number: 0, bytes: [], items: [flag] } as unknown as Turn, 0);
    while (playback.next(0, spec, 1));
    return playback.desync;
  };
  assert.deepEqual([desync([]), desync([1])?.isOutvoted], [null, true]);
});

test("an outnumbered game is told once the silent seats have gone, unless they uphold it", () => {
  const gone = [3, 4].map((seat) => ({ kind: "dropped", seat }));
  const desync = (later: bigint[]) => {
    const [playback, spec] = [new Playback(), { seats: 5, hashEveryTurns: 10 } as MatchSpec];
    const flag = (all: bigint[], minority: number[]) => [
      { kind: "diverged", turn: 0, minority, hashes: all.map((hash, seat) => ({ seat, hash })) },
    ];
    const events = [flag([7n, 1n, 7n], []), later.length > 0 ? flag(later, [0, 2]) : [], gone];
    playback.begin(spec);
    for (let number = 0; number <= 30; number++) {
      playback.push({ number, bytes: [], items: events[number] ?? [] } as unknown as Turn, 0);
    }
    while (playback.next(Infinity, spec, 1));
    return playback.desync;
  };
  assert.deepEqual([desync([])?.isOutvoted, desync([7n, 1n, 7n, 1n, 1n])], [false, null]);
});

test("a tie waits for the seats that could break it, and for no others", () => {
  const isTold = (seats: number, turns: number, later: unknown[] = []) => {
    const [playback, spec] = [new Playback(), { seats, hashEveryTurns: 10 } as MatchSpec];
    const events = [[flag([7n, 1n], [])], later];
    playback.begin(spec);
    for (let number = 0; number < turns; number++) {
      playback.push({ number, bytes: [], items: events[number] ?? [] } as unknown as Turn, 0);
    }
    while (playback.next(Infinity, spec, 1));
    return playback.desync !== null;
  };
  const flag = (all: bigint[], minority: number[]) => {
    const hashes = all.map((hash, seat) => ({ seat, hash }));
    return { kind: "diverged", turn: 0, minority, hashes };
  };
  assert.equal(isTold(3, 30, [flag([7n, 1n, 1n], [0])]), false);
  assert.ok(!isTold(3, 300) && !isTold(3, 2, [{ kind: "ended", hashes: [] }]));
  assert.ok(isTold(2, 1) && isTold(3, 2, [{ kind: "dropped", seat: 2 }]));
});
