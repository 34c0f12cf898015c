// The overview page, which shows one cell's load over time, its nodes and its Raft groups.

import { useCell } from "../cell.js";
import { age, count, hostList, mebibytes, plural, sentence, sum } from "../format.js";
import type { Load } from "../history.js";
import { Badge, Card, Empty, Metric, Heading, Swatch, Table, type Tone } from "../parts/basics.js";
import { Chart, nodeColour, ranked } from "../parts/chart.js";
import { HostSwitch } from "../parts/dev.js";
import { PlayMetrics } from "../parts/play.js";
import { useIsStale } from "../parts/stale.js";
import type { GroupStatus, NodeStatus } from "../wire.js";

const GROUP_ROWS = 8;
const GROUP_SQUARES_MAX = 4000;

const UNKNOWN = <Badge tone="idle">Unknown</Badge>;

export function OverviewPage() {
  const { cluster } = useCell();
  const hosts = cluster.nodes.filter(isHost).length;
  const gateways = cluster.nodes.length - hosts;
  const about = [
    `Cell ${cluster.cell}`,
    plural(hosts, "host"),
    ...(gateways > 0 ? [plural(gateways, "gateway")] : []),
    ...(cluster.play
      ? [
          plural(cluster.play.matches, "live match", "live matches"),
          plural(cluster.play.players, "player"),
        ]
      : []),
  ];
  return (
    <>
      <Heading title="Overview" about={about.join(" · ")} />
      {cluster.problems.length > 0 && (
        <div class="notice warn problems">
          {cluster.problems.map((problem, at) => (
            <p>
              <strong>{cluster.problem_names[at]}</strong> {sentence(problem)}
            </p>
          ))}
          <p>Each name has a remedy in the runbook, under “Alerts and problems”.</p>
        </div>
      )}
      {cluster.notices.length > 0 && (
        <div class="notice warn problems">
          {cluster.notices.map((notice) => (
            <p>{sentence(notice)}</p>
          ))}
        </div>
      )}
      <PlayMetrics />
      <div class="columns four">
        <Trend name="Turns saved" measure="turnsPerS" unit="/s" />
        <Trend
          name="Time to save a turn"
          measure="commitMs"
          unit=" ms"
          worst="mean, slowest host"
        />
        <Trend name="Clients" measure="clients" unit="" />
        <Trend name="CPU" measure="cpuPercent" unit="%" worst="of a core, busiest node" />
      </div>
      <Nodes />
      <Groups />
    </>
  );
}

function isHost(node: NodeStatus): boolean {
  return node.info.peer_address !== null;
}

/**
 * A metric and its chart. The headline is the sum over all nodes or, if `worst` is given, the
 * highest.
 */
function Trend(props: { name: string; measure: keyof Load; unit: string; worst?: string }) {
  const { history } = useCell();
  const values = ranked(history.at(-1), props.measure).map(({ value }) => value);
  const metric = props.worst ? values[0]?.toFixed(1) : values.length > 0 && count(sum(values));
  return (
    <Card>
      <Metric name={props.name} note={props.worst ?? "in all; a line for each node"}>
        {metric || "–"}
        {metric && <small>{props.unit}</small>}
      </Metric>
      <Chart history={history} measure={props.measure} unit={props.unit} />
    </Card>
  );
}

const NODE_TONES: Record<NodeStatus["state"], Tone> = {
  ready: "good",
  unready: "warn",
  draining: "info",
  unreachable: "bad",
};

function describeVersion({ version }: NodeStatus): string {
  if (!version) return "–";
  return `${version.build}, format ${version.format_in_use} of ${version.newest_format}`;
}

function Nodes() {
  const { cluster, history } = useCell();
  const columns = ["#Matches led", "#Held", "#Clients", "#CPU", "#Memory", "#Up for", "#Version"];
  const isStale = useIsStale();
  const metrics = (node: NodeStatus) => {
    if (node.state === "unreachable") return columns.map(() => "–");
    const cpu = history.at(-1)?.loads.get(node.info.id)?.cpuPercent;
    return [
      ...[node.rooms_led, node.rooms_held].map((rooms) => (isHost(node) ? count(rooms) : "–")),
      count(node.clients),
      cpu === undefined ? "–" : `${cpu.toFixed(1)}%`,
      mebibytes(node.rss_bytes),
      age(node.uptime_s),
      describeVersion(node),
    ];
  };
  return (
    <Card title="Nodes">
      <Table columns={["Node", "State", "Machine", ...columns, ""]}>
        {cluster.nodes.map((node) => (
          <tr key={node.info.id}>
            <td>
              <span class="named">
                <Swatch colour={nodeColour(node.info.id)} />
                {isHost(node) ? "Host" : "Gateway"} {node.info.id}
              </span>
            </td>
            <td>
              {isStale ? (
                UNKNOWN
              ) : node.shunned && node.state === "ready" ? (
                <Badge tone="warn">Shunned</Badge>
              ) : (
                <Badge tone={NODE_TONES[node.state]}>{sentence(node.state)}</Badge>
              )}
            </td>
            <td class="dim">{[node.info.machine, node.info.zone].filter(Boolean).join(" · ")}</td>
            {metrics(node).map((metric) => (
              <td class="number">{metric}</td>
            ))}
            <td class="number control">
              <HostSwitch host={node.info.id} />
            </td>
          </tr>
        ))}
      </Table>
    </Card>
  );
}

function healthOf(group: GroupStatus): { rank: number; tone: Tone; words: string } {
  if (group.leader === null) {
    const awaited = group.waiting_for.join(", ");
    return { rank: 0, tone: "bad", words: awaited ? `Waiting for host ${awaited}` : "No leader" };
  }
  if (group.behind.length > 0) {
    return { rank: 1, tone: "warn", words: `Host ${group.behind.join(", ")} behind` };
  }
  return { rank: 2, tone: "good", words: "Healthy" };
}

function Groups() {
  const isStale = useIsStale();
  const groups = useCell()
    .cluster.groups.map((group) => ({ ...group, ...healthOf(group) }))
    .sort((a, b) => a.rank - b.rank || a.id.localeCompare(b.id));
  if (groups.length === 0) {
    return (
      <Card title="Groups">
        <Empty title="No groups yet">One is founded once three hosts are up.</Empty>
      </Card>
    );
  }
  const healthy = groups.filter((group) => group.tone === "good").length;
  const cut = groups.length > GROUP_ROWS;
  const note = `${count(healthy)} of ${count(groups.length)} healthy`;
  return (
    <Card title="Groups" note={!isStale && (cut ? `${note} · the worst are listed first` : note)}>
      {cut && (
        <div class={groups.length > 400 ? "squares dense" : "squares"}>
          {groups.slice(0, GROUP_SQUARES_MAX).map(({ id, tone, words }) => (
            <a class={tone} href={`#/matches?search=${id}`} title={`${id}: ${words}`} />
          ))}
        </div>
      )}
      <Table columns={["Group", "Health", "Leader", "Replicas", "#Term", "#Matches"]}>
        {groups.slice(0, GROUP_ROWS).map((group) => (
          <tr key={group.id}>
            <td>
              <a class="mono" href={`#/matches?search=${group.id}`}>
                {group.id}
              </a>
            </td>
            <td>{isStale ? UNKNOWN : <Badge tone={group.tone}>{group.words}</Badge>}</td>
            <td>{group.leader === null ? "–" : `Host ${group.leader}`}</td>
            <td class="dim">{hostList(group.replicas)}</td>
            <td class="number">{group.term}</td>
            <td class="number">{count(group.rooms)}</td>
          </tr>
        ))}
      </Table>
    </Card>
  );
}
