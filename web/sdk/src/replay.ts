// Reads the replay files that docs/replay.md specifies.

import type { Replay } from "../core/client-types.js";
import { initSync, packed, readReplay as read } from "../core/client.js";
import { load, refusing } from "./load.js";
import { Malformed } from "./notice.js";

/**
 * Decodes and verifies a whole replay file, and throws `Malformed` if anything in it is wrong.
 * Browsers have no Zstandard, so download the file with `?codec=plain`.
 */
export function readReplay(file: Uint8Array): Replay {
  load(initSync, packed);
  return refusing(Malformed, () => read(file));
}
