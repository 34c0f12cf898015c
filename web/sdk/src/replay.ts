// Reads the replay files that docs/replay.md specifies.

import { blake3 } from "@noble/hashes/blake3.js";
import { bytesToHex } from "@noble/hashes/utils.js";
import { equalBytes, Malformed, Reader } from "./postcard.js";
import {
  readOccupancies,
  readRemarks,
  readWonSnapshots,
  readResult,
  type MatchResult,
  type Remarks,
} from "./result.js";
import { readSpec, type MatchSpec } from "./spec.js";
import { follows, genesis, hasEvent, parseTurn, type Turn } from "./turn.js";
import { readUnlisted } from "./unlisted.js";

/** The complete record of a match. */
export interface Replay {
  /** The match's id, in hexadecimal. */
  matchId: string;
  /** The label that the matchmaker gave to the match. */
  label: string;
  /** The match's settings. */
  spec: MatchSpec;
  /** Every turn from turn 0, each verified against the hash chain that starts at the seed. */
  turns: Turn[];
  /** The players, times and outcomes, if the file was downloaded with `?version=2`. */
  result: MatchResult | null;
  /** What a referee needs besides the result. A file has it only together with that. */
  remarks?: Remarks;
}

const MAGIC = "IFREPLAY";
const VERSION = 1;
const VERSION_WITH_RESULT = 2;
const CODEC_PLAIN = 0;
const CHECKSUM_BYTES = 32;

/**
 * Decodes and verifies a whole replay file, and throws `Malformed` if anything in it is wrong.
 * Browsers have no Zstandard, so download the file with `?codec=plain`.
 */
export function readReplay(file: Uint8Array): Replay {
  const { body, ...preamble } = open(file);
  const header = new Reader(body.bytes());
  const replay: Replay = header.finish({
    matchId: bytesToHex(header.fixed(16)),
    label: header.string(),
    spec: readSpec(header),
    turns: [],
    ...preamble,
  });
  let [link, ended] = [genesis(replay.spec), false];
  while (body.remaining > 0) {
    const turn = parseTurn(body.bytes());
    if (ended || turn.number !== replay.turns.length || !follows(turn, link)) {
      throw new Malformed(`turn ${replay.turns.length} does not follow the turn before it`);
    }
    [link, ended] = [turn.link, hasEvent(turn, "ended")];
    replay.turns.push(turn);
  }
  return replay;
}

function open(file: Uint8Array): { body: Reader } & Pick<Replay, "result" | "remarks"> {
  if (String.fromCharCode(...file.subarray(0, MAGIC.length)) !== MAGIC) {
    throw new Malformed("this is not a replay file");
  }
  const content = file.subarray(0, -CHECKSUM_BYTES);
  if (!equalBytes(blake3(content), file.subarray(-CHECKSUM_BYTES))) {
    throw new Malformed("the replay's checksum is wrong: it is damaged or cut short");
  }
  const from = new Reader(content.subarray(MAGIC.length));
  const [version, codec] = [from.u8(), from.u8()];
  if (version !== VERSION && version !== VERSION_WITH_RESULT) {
    throw new Malformed(`this SDK cannot read replay version ${version}`);
  }
  if (codec !== CODEC_PLAIN) {
    throw new Malformed("the replay is compressed: download it with ?codec=plain");
  }
  if (version === VERSION) return { body: from, result: null };
  const len = new DataView(Uint8Array.from(from.fixed(4)).buffer).getUint32(0, true);
  const preamble = new Reader(from.fixed(len));
  const [result, remarks] = [readResult(preamble), readRemarks(preamble)];
  readOccupancies(preamble, result);
  if (remarks && preamble.remaining > 0) remarks.snapshots = readWonSnapshots(preamble);
  const unlisted = preamble.remaining > 0 && readUnlisted(preamble);
  if (remarks && unlisted) remarks.unlisted = unlisted;
  return { result, ...(remarks && { remarks }), body: from };
}
