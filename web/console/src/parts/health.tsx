// The badge in the navigation, which says how the cell is.

import type { Cell } from "../cell.js";
import { plural } from "../format.js";
import type { Cluster } from "../wire.js";
import { Badge, type Tone } from "./basics.js";

export function Health({ cell, isStale }: { cell?: Cell; isStale: boolean }) {
  if (isStale) return <Badge tone="bad">No contact with {server(cell?.cluster)}</Badge>;
  if (!cell) return null;
  const [tone, words] = verdict(cell.cluster);
  return (
    <a href="#/">
      <Badge tone={tone}>{words}</Badge>
    </a>
  );
}

/** Names the node that serves the console. Behind a load balancer, only the cell is known. */
function server(cluster?: Cluster): string {
  if (!cluster) return location.host;
  const info = cluster.nodes.find(({ info }) => info.api === location.origin)?.info;
  if (!info) return `cell ${cluster.cell} through ${location.host}`;
  return `${info.peer_address === null ? "gateway" : "host"} ${info.id}`;
}

function verdict({ groups, problems, notices }: Cluster): [Tone, string] {
  if (groups.some((it) => it.stalled && it.rooms > 0)) return ["bad", "Matches stand still"];
  if (problems.length > 0) return ["warn", plural(problems.length, "problem")];
  return notices.length > 0 ? ["warn", plural(notices.length, "notice")] : ["good", "Healthy"];
}
