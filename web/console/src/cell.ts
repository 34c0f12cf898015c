// The state of the cell that the console shows. It is polled on every page, so that its history has
// no gaps.

import { createContext } from "preact";
import { useContext, useMemo } from "preact/hooks";
import { get } from "./api.js";
import { withSample, type Sample } from "./history.js";
import { useFetched, type Fetched } from "./hooks.js";
import type { Cluster, Dev, Key } from "./wire.js";

export interface Cell {
  cluster: Cluster;
  history: Sample[];
  /** The key that the console was opened with. */
  key: Key;
  /** The development cluster's hosts, or `null` on a real cluster. */
  dev: Dev | null;
}

const POLL_MS = 1000;

export const CellContext = createContext<Cell>(null as never);
export const useCell = () => useContext(CellContext);

/** Whether the key may end matches, give officials' orders, and issue the pass for watching one. */
export const useMayManageMatches = () => useCell().key.scope !== "read-only";

export function usePolledCell(cell: string): Fetched<Cell> {
  const load = useMemo(() => cellLoader(cell), [cell]);
  return useFetched(load, [load], POLL_MS);
}

function cellLoader(cell: string): () => Promise<Cell> {
  let last: Cell | undefined;
  return async () => {
    const cluster = await get<Cluster>("/v1/cluster", { cell });
    const key = last?.key ?? (await get<Key>("/v1/key"));
    const history = withSample(last?.history ?? [], performance.now(), cluster.nodes);
    const dev = last?.dev === null ? null : await get<Dev>("/dev").catch(() => last?.dev ?? null);
    return (last = { cluster, history, key, dev });
  };
}
