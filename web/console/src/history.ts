// Computes rates from the counters that the console polls while it is open. For a longer history,
// use Prometheus.

import type { NodeStatus } from "./wire.js";

const HISTORY_MS = 10 * 60_000;
/**
 * The interval that a rate is measured over. Turns close ten times a second, so a rate over a
 * single poll would swing by a tenth.
 */
const RATE_OVER_MS = 2500;

export interface Load {
  turnsPerS?: number;
  commitMs?: number;
  cpuPercent?: number;
  clients?: number;
}

export interface Sample {
  at: number;
  /**
   * The load of each node. A node that did not answer has no entry, which leaves a gap in its line.
   */
  loads: Map<number, Load>;
  counters: Map<number, NodeStatus>;
}

export function withSample(history: Sample[], at: number, nodes: NodeStatus[]): Sample[] {
  const answered = nodes.filter((node) => node.state !== "unreachable");
  const base = history.findLast((old) => at - old.at >= RATE_OVER_MS) ?? history[0];
  const load = (node: NodeStatus): Load => {
    const old = base?.counters.get(node.info.id);
    return { clients: node.clients, ...(base && old && rates(old, node, at - base.at)) };
  };
  const sample = {
    at,
    loads: new Map(answered.map((node) => [node.info.id, load(node)])),
    counters: new Map(answered.map((node) => [node.info.id, node])),
  };
  return [...history.filter((old) => at - old.at <= HISTORY_MS), sample];
}

function rates(old: NodeStatus, now: NodeStatus, spanMs: number): Load {
  const counters = ["uptime_s", "cpu_ms", "turns_saved", "commits"] as const;
  const restarted = counters.some((counter) => now[counter] < old[counter]);
  if (restarted || spanMs <= 0) return {};
  const commits = now.commits - old.commits;
  return {
    cpuPercent: (100 * (now.cpu_ms - old.cpu_ms)) / spanMs,
    turnsPerS: (1000 * (now.turns_saved - old.turns_saved)) / spanMs,
    commitMs: commits > 0 ? (now.commit_us - old.commit_us) / commits / 1000 : undefined,
  };
}
