// Who forfeits a game that was never decided.

import assert from "node:assert/strict";
import { test } from "node:test";
import { blake3 } from "@noble/hashes/blake3.js";
import { adjudicate, adjudicateRegardless } from "../sdk/src/index.js";
import type { Remarks } from "../sdk/src/index.js";
import { fromSketch, remarksOf } from "./support/replays.js";

/** The forfeits of an undecided duel that has these items, one to a turn. Only seat 1 is named. */
function forfeits(...items: { kind: string; seat: number }[]): number[] {
  const [started, ending] = [{ kind: "started", present: [0, 1] }, { kind: "ending" }];
  const all = [started, ...items, ending, { kind: "ended", hashes: [] }];
  const turns = all.map((item, number) => ({ number, items: [item] }));
  const seat = { noShow: false, removed: false, outcome: null };
  const replay = fromSketch({
    turns,
    result: { seats: [seat, { ...seat, player: "bob" }] },
  });
  const game = { begin: () => null, step: () => {}, hash: () => 0n };
  return adjudicate(game, replay, () => null).forfeits;
}

test("a seat that quits forfeits, unless it comes back or is the last to go", () => {
  assert.deepEqual(forfeits({ kind: "left", seat: 1 }), [1]);
  assert.deepEqual(forfeits({ kind: "dropped", seat: 1 }, { kind: "left", seat: 0 }), [1]);
  assert.deepEqual(forfeits({ kind: "dropped", seat: 1 }, { kind: "joined", seat: 1 }), []);
});

/** The forfeits of an undecided duel whose turn 1 has these items, and in which every hash is 0. */
const forfeitsAtOnce = (items: object[], remarks?: Remarks) => ruleAtOnce(items, remarks).forfeits;

function ruleAtOnce(items: object[], remarks?: Remarks) {
  const all = [[{ kind: "started", present: [0, 1] }], items, [{ kind: "ended", hashes: [] }]];
  const turns = all.map((items, number) => ({ number, items }));
  const seat = { noShow: false, removed: false, outcome: null };
  const replay = fromSketch({ turns, result: { seats: [seat, seat] }, remarks });
  const game = { begin: () => null, step: () => {}, hash: () => 0n };
  return adjudicateRegardless(game, replay, () => null);
}

test("an undecided match is resumed, unless a forfeit settles it or the backend ended it", () => {
  const ending = (reason: string) => ({ kind: "ending", reason });
  assert.equal(ruleAtOnce([ending("finished")]).resumeFrom, 1);
  assert.equal(ruleAtOnce([ending("requested")]).resumeFrom, null);
  assert.equal(ruleAtOnce([{ kind: "dropped", seat: 1 }, ending("finished")]).resumeFrom, null);
});

test("a suspended match is resumed, and who was away has not quit", () => {
  const ending = [
    { kind: "ending", reason: "requested" },
    { kind: "pause_asked", seats: [] },
  ];
  const { forfeits, resumeFrom } = ruleAtOnce([{ kind: "dropped", seat: 1 }, ...ending]);
  assert.deepEqual([forfeits, resumeFrom], [[], 1]);
});

test("a seat forfeits if its drop ends the match", () => {
  const [ending, dropped] = [{ kind: "ending" }, (seat: number) => ({ kind: "dropped", seat })];
  assert.deepEqual(forfeitsAtOnce([dropped(1), ending]), [1]);
  assert.deepEqual(forfeitsAtOnce([dropped(0), dropped(1), ending]), []);
  assert.deepEqual(forfeitsAtOnce([{ kind: "left", seat: 1 }, ending]), []);
});

test("a substitute answers only for the hashes of its own turns", () => {
  const lie = { kind: "diverged", turn: 1, hashes: [{ seat: 1, hash: 9n }] };
  const reissuedAt = (turns: number) => remarksOf(1, 1, turns);
  assert.deepEqual(forfeitsAtOnce([lie], reissuedAt(1)), [1]);
  assert.deepEqual(forfeitsAtOnce([lie], reissuedAt(2)), []);
});

test("the turns after `ending` decide nothing, and make no liar of a seat that plays them", () => {
  const rule = (decidedAfter: number) => {
    const first = [
      { kind: "started", present: [0, 1] },
      { kind: "dropped", seat: 1 },
    ];
    const all = [...first, { kind: "ending" }, { kind: "resumed" }, { kind: "ended", hashes: [] }];
    const turns = all.map((item, number) => ({ number, items: [item] }));
    const seat = { noShow: false, removed: false, outcome: null };
    const seats = [{ ...seat, outcome: Uint8Array.of(1), turnsAtOutcome: 4 }, seat];
    const game = {
      begin: () => [0],
      step: (world: number[]) => void world.push(0),
      hash: () => 0n,
    };
    const outcomeOf = (world: number[]) => (world.length > decidedAfter ? Uint8Array.of(1) : null);
    return adjudicate(game, fromSketch({ turns, result: { seats } }), outcomeOf);
  };
  assert.deepEqual(rule(4), {
    outcome: null,
    honest: [0],
    dishonest: [],
    forfeits: [1],
    recovered: [],
    resumeFrom: null,
    formerOccupants: [],
  });
  assert.deepEqual(rule(3).outcome, Uint8Array.of(1));
});

test("a seat that left the recorded log is a quitter of the match that goes on from it", () => {
  const [left, dropped] = [
    { kind: "left", seat: 1 },
    { kind: "dropped", seat: 1 },
  ];
  const started = (...present: number[]) => ({ kind: "started", seat: 0, present });
  assert.deepEqual(forfeits(left, started(0)), [1]);
  assert.deepEqual(forfeits(dropped, left, started(), started(0)), [1]);
  assert.deepEqual(forfeits(dropped, started(0, 1)), []);
  // A log with no result names no player, and does not say whom an official removed.
  assert.deepEqual(forfeits({ kind: "left", seat: 0 }, started(1)), []);
});

test("the true outcome is kept though the game writes its memory again", () => {
  const all = [{ kind: "started", present: [0] }, { kind: "ending" }];
  const turns = [...all, { kind: "ended", hashes: [] }].map((it, number) => {
    return { number, items: [it] };
  });
  const seats = [{ noShow: false, removed: false, outcome: Uint8Array.of(1), turnsAtOutcome: 1 }];
  const game = {
    begin: () => Buffer.of(0),
    step: (world: Buffer) => void world[0]!++,
    hash: () => 0n,
  };
  const ruling = adjudicate(game, fromSketch({ turns, result: { seats } }), (it) => it);
  assert.deepEqual(ruling, {
    outcome: Uint8Array.of(1),
    honest: [0],
    dishonest: [],
    forfeits: [],
    recovered: [],
    resumeFrom: null,
    formerOccupants: [],
  });
});

test("each occupant of a seat answers only for the hashes of its own turns", () => {
  const liars = (turn: number) => {
    const lie = { kind: "diverged", turn, hashes: [{ seat: 0, hash: 9n }] };
    const turns = [[], [], [lie], [{ kind: "ended", hashes: [] }]].map((items, number) => ({
      number,
      items,
    }));
    const occupants = [{ exit: "removed" }, { fromTurn: 2, exit: null }];
    const replay = { turns, result: { seats: [{ outcome: null, occupants }] } };
    const game = { begin: () => null, step: () => {}, hash: () => 0n };
    const ruling = adjudicateRegardless(game, fromSketch(replay), () => null);
    return [ruling.formerOccupants[0]!.forfeits, ruling.dishonest];
  };
  assert.deepEqual(
    [liars(1), liars(2)],
    [
      [true, []],
      [false, [0]],
    ],
  );
});

test("seats that change hands and suspensions give no cheat a better ruling", () => {
  const lie = (turn: number) => ({ kind: "diverged", turn, hashes: [{ seat: 1, hash: 9n }] });
  const [started, assigned] = [
    { kind: "started", present: [0, 1] },
    { kind: "assigned", seat: 1 },
  ];
  const occupants = [
    { exit: "dropped", noShow: false },
    { fromTurn: 3, exit: null },
  ];
  const rule = (items: object[], remarks: object = {}, listed = occupants, decidedBy = 99) => {
    const all = [...items, { kind: "ended", hashes: [] }];
    const turns = all.map((it, number) => ({ number, items: [it].flat() }));
    const seats = [[], listed].map((occupants) => ({ outcome: null, occupants }));
    const replay = { turns, result: { seats }, remarks: { reissuedAt: [], ...remarks } };
    const game = { begin: () => [0], step: (world: number[]) => void world[0]!++, hash: () => 0n };
    const outcomeOf = (world: number[]) => (world[0]! >= decidedBy ? Uint8Array.of(1) : null);
    return adjudicateRegardless(game, fromSketch(replay), outcomeOf);
  };
  const backfill = [started, { kind: "left", seat: 0 }, { kind: "dropped", seat: 1 }, assigned];
  const liars = (remarks: object) => {
    const ruling = rule([...backfill, lie(2), lie(3)], remarks);
    return [ruling.formerOccupants[0]!.dishonest, ruling.dishonest];
  };
  assert.deepEqual(
    {
      quitters: [rule(backfill).forfeits, rule(backfill).formerOccupants[0]!.forfeits],
      reissued: liars({ reissuedAt: [{ seat: 1, turns: 4 }] }),
      forged: liars({ snapshots: [{ turn: 1, hash: 9n, seats: [0, 1] }] }),
      misled: [0, 1].map(
        (turn) => rule(backfill, { snapshots: [{ turn, hash: 9n, seats: [1] }] }).forfeits,
      ),
      forked: rule([...backfill, started, lie(2)], {}, []).dishonest,
      suspended: rule(
        [
          [
            { kind: "ending", reason: "requested" },
            { kind: "pause_asked", seats: [] },
          ],
        ],
        {},
        [],
        1,
      ).outcome,
    },
    {
      quitters: [[0], false],
      reissued: [true, []],
      forged: [true, [0]],
      misled: [[], [0]],
      forked: [],
      suspended: null,
    },
  );
});

/** The ruling on an undecided duel with one entry for each turn. Every hash is 0, and every state is a 7. */
function ruleOn(items: object[], second: object, snapshots: object[] = [], startTimeoutS = 60) {
  const all = [...items, { kind: "ending", reason: "finished" }, { kind: "ended", hashes: [] }];
  const turns = all.map((it, number) => ({ number, items: [it].flat() }));
  const seat = { player: "ann", outcome: null, occupants: [] };
  const [spec, result] = [{ startTimeoutS, turnHz: 1 }, { seats: [seat, { ...seat, ...second }] }];
  const replay = { spec, turns, result, remarks: { reissuedAt: [], snapshots } };
  const game = { begin: () => null, step: () => {}, hash: () => 0n, save: () => Uint8Array.of(7) };
  const ruling = adjudicateRegardless(game, fromSketch(replay), () => null);
  return { ...ruling, both: [ruling.formerOccupants.map((it) => it.forfeits), ruling.forfeits] };
}

const startedWith = (...present: number[]) => ({ kind: "started", present });
const second = (kind: string) => ({ kind, seat: 1 });
const occupant = (fromTurn: number | null, exit: string | null, noShow = false) => {
  return { fromTurn, exit, noShow };
};

test("false bytes under a true hash are blamed on those who vouched for them", () => {
  const forfeits = (state: number) => {
    const [listed, digest] = [[1, 0, ...new Uint8Array(8), 1, 1], blake3(Uint8Array.of(state))];
    const { snapshots } = remarksOf(0, 0, ...listed, 1, 1, ...digest);
    const flag = { kind: "diverged", turn: 1, hashes: [{ seat: 1, hash: 9n }] };
    return ruleOn([startedWith(0, 1), flag], {}, snapshots).forfeits;
  };
  assert.deepEqual([forfeits(7), forfeits(8)], [[1], [0]]);
});

test("a substitute answers neither for its forerunner's drop nor for its no-show", () => {
  const dropped = [startedWith(0, 1), second("dropped")];
  const two = { occupants: [occupant(null, "substituted"), occupant(2, null)] };
  assert.deepEqual(ruleOn(dropped, two).both, [[true], []]);
  assert.deepEqual(ruleOn([...dropped, second("joined")], two).both, [[], []]);
  assert.deepEqual(ruleOn([...dropped, []], two, [], 1).both, [[true], [1]]);
  const occupants = [occupant(null, "substituted"), occupant(2, "dropped"), occupant(3, null)];
  const backfill = [...dropped, second("left"), second("assigned")];
  assert.deepEqual(ruleOn(backfill, { occupants }).both, [[true, false], []]);
  const noShow = { occupants: [occupant(null, "substituted", true), occupant(1, null)] };
  assert.deepEqual(ruleOn([startedWith(0)], noShow).both, [[true], []]);
  assert.deepEqual(ruleOn([startedWith(0, 1), startedWith(0)], noShow).both, [[true], []]);
  assert.deepEqual(ruleOn([startedWith(0), second("joined")], noShow).both, [[], []]);
});

test("a removal does not excuse a player whose exit was settled", () => {
  const rule = (exit: string | null) =>
    ruleOn([startedWith(0, 1), second("left")], {
      removed: true,
      occupants: [occupant(null, exit)],
    });
  assert.deepEqual(rule(null).both, [[], []]);
  assert.deepEqual(rule("left").both, [[], [1]]);
});

test("a suspension makes no quitter of a player who was replaced", () => {
  const suspension = [
    { kind: "ending", reason: "requested" },
    { kind: "pause_asked", seats: [] },
  ];
  const items = [startedWith(0, 1), second("left"), second("assigned"), suspension];
  const occupants = [occupant(null, "left"), occupant(2, null)];
  assert.deepEqual(ruleOn(items, { occupants }).both, [[false], []]);
});

test("no match is resumed for a newcomer who left while loading", () => {
  const items = [startedWith(0), second("assigned")];
  assert.equal(ruleOn(items, {}).resumeFrom, 2);
  assert.equal(ruleOn([...items, second("left")], {}).resumeFrom, null);
});

test("a fork makes no quitter of a seat that left after a forgery", () => {
  const items = [startedWith(0, 1), second("left"), startedWith(0)];
  const forfeits = (turn: number) => ruleOn(items, {}, [{ turn, hash: 9n, seats: [0] }]).forfeits;
  assert.deepEqual([forfeits(0), forfeits(2)], [[0], [0, 1]]);
});

test("a seat that leaves after liars have outvoted it is no quitter", () => {
  const outvoted = (hash: bigint) => {
    return { kind: "diverged", turn: 0, minority: [1], hashes: [{ seat: 1, hash }] };
  };
  const [started, left] = [startedWith(0, 1), second("left")];
  const forfeits = (...items: object[]) => ruleOn(items, {}).forfeits;
  assert.deepEqual(forfeits(started, outvoted(0n), left), []);
  assert.deepEqual(forfeits(started, left, outvoted(0n)), [1]);
  assert.deepEqual(forfeits(started, outvoted(0n), left, started), []);
  assert.deepEqual(forfeits(started, outvoted(7n), left, started), [1]);
  assert.deepEqual(forfeits(started, outvoted(0n), second("assigned"), started, left), [1]);
  const occupants = [occupant(null, "left"), occupant(3, null)];
  const backfill = [started, outvoted(0n), left, second("assigned")];
  assert.deepEqual(ruleOn(backfill, { occupants }).both, [[false], []]);
});

test("a player whose seat a fork refilled does not answer for the newcomer", () => {
  const occupants = [occupant(null, "removed"), occupant(2, null)];
  const rule = (turn: number) => {
    const lie = { kind: "diverged", turn, hashes: [{ seat: 1, hash: 9n }] };
    return ruleOn([startedWith(0, 1), [], startedWith(0, 1), lie], { occupants }).both;
  };
  assert.deepEqual(rule(1), [[false], [1]]);
  assert.deepEqual(rule(2), [[false], [1]]);
});
