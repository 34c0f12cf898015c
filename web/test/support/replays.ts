// Turns and replays as a server would write them.

import { blake3 } from "@noble/hashes/blake3.js";
import { readReplay, type MatchSpec, type Replay, type Turn } from "../../sdk/src/index.js";
import { Reader, Writer } from "./postcard.js";

/** Returns the start of the hash chain, which turn 0 is chained to. */
export function genesis(spec: Pick<MatchSpec, "seats" | "seed" | "setup" | "build">): bigint {
  const seed = new Writer().hash(spec.seed).finish().reverse();
  const setup = new TextEncoder().encode(spec.setup);
  const to = new Writer().u8(spec.seats).fixed(seed).fixed(setup);
  if (spec.build !== undefined) to.u8(0xff).fixed(new TextEncoder().encode(spec.build));
  return nextLink(0n, to.finish());
}

export function nextLink(previous: bigint, body: Uint8Array): bigint {
  return new Reader(blake3(new Writer().hash(previous).fixed(body).finish())).hash();
}

export const linkOf = (turn: Uint8Array) => new Reader(turn.subarray(-8)).hash();

const SPEC: MatchSpec = {
  ...{ seats: 2, turnHz: 10, seed: 7n, setup: "", spectatorDelayTurns: 0, hashEveryTurns: 10 },
  ...{ snapshotEveryTurns: 600, snapshotBytesMax: 1 << 20, seatBytesPerS: 16384 },
  ...{ startTimeoutS: 60, dropAfterS: 30, abandonAfterS: 120, pauseLimitS: 300 },
};

export function writeSpec(to: Writer, differences: Partial<MatchSpec> = {}): Writer {
  const { seats, turnHz, seed, setup, build, ...settings } = { ...SPEC, ...differences };
  to.u8(build === undefined ? seats : 0)
    .u8(turnHz)
    .u64(seed)
    .string(setup);
  for (const setting of Object.values(settings)) to.u32(setting);
  return build === undefined ? to : to.u8(seats).string(build);
}

/** A plain file. With an `annex`, which is a result and what follows that, it is of version 2. */
export function replayFile(spec: Partial<MatchSpec>, turns: Uint8Array[], annex?: Uint8Array) {
  const header = writeSpec(new Writer().fixed(new Uint8Array(16)).string("final"), spec);
  const file = new Writer()
    .fixed(new TextEncoder().encode("IFREPLAY"))
    .u8(annex ? 2 : 1)
    .u8(0);
  if (annex) file.fixed(new Uint8Array(Uint32Array.of(annex.length).buffer)).fixed(annex);
  for (const frame of [header.finish(), ...turns]) file.bytes(frame);
  return file.fixed(blake3(file.finish())).finish();
}

/** The remarks of a file that has these bytes after its result. */
export function remarksOf(...bytes: number[]) {
  return readReplay(replayFile({}, [], Uint8Array.of(0, 0, 0, 0, 0, ...bytes))).remarks!;
}

/** Turns from turn 0 that have these items, chained to the seed. */
export function chained(spec: Partial<MatchSpec>, all: Uint8Array[]): Uint8Array[] {
  let link = genesis({ ...SPEC, ...spec });
  return all.map((items, number) => {
    const to = new Writer().u32(number).fixed(items);
    return to.hash((link = nextLink(link, to.finish()))).finish();
  });
}

/** The kinds of event. An entry's index is its tag on the wire. */
const EVENTS = [
  ...["started", "joined", "left", "dropped", "lagging", "pause_asked"],
  ...["paused", "resumed", "snapshot_due", "diverged", "ending", "ended"],
];

function writeItem(to: Writer, { kind, seat, turn, hashes, ...item }: any): Writer {
  if (kind === "input") return to.u8(0).u8(seat).u32(1).u32(0);
  if (kind === "assigned") return to.u8(3).u8(seat).u32(0);
  to.u8(1).u8(EVENTS.indexOf(kind));
  if (kind === "diverged") to.u32(turn);
  if (["joined", "left", "dropped"].includes(kind)) to.u8(seat);
  if (["started", "lagging", "pause_asked", "diverged"].includes(kind)) {
    const seats: number[] = item.present ?? item.seats ?? item.minority ?? [];
    to.u8(seats.reduce((bits, seat) => bits | (1 << seat), 0));
  }
  if (kind === "ending") to.u8(["requested", "finished"].indexOf(item.reason ?? "finished"));
  if (hashes) to.u32(hashes.length);
  for (const { seat, hash } of hashes ?? []) to.u8(seat).hash(hash);
  return to;
}

/** A whole replay, from a sketch that has only the fields which matter to a test. */
export function fromSketch({ spec, turns, result, remarks }: any): Replay {
  const items = turns.map((turn: Turn) => turn.items.reduce(writeItem, new Writer()).finish());
  const occupant = (it: object) => ({ player: null, fromTurn: null, noShow: false, ...it });
  const seats = result.seats.map(({ occupants = [], ...seat }: any) => ({
    ...{ player: null, noShow: false, finished: false, removed: false, open: false },
    ...{ passGeneration: 0, turnsAtOutcome: null, ...seat, occupants: occupants.map(occupant) },
  }));
  const given = { seats: seats.length, ...spec };
  return {
    ...readReplay(replayFile(given, chained(given, items))),
    result: { ...result, seats },
    remarks,
  };
}
