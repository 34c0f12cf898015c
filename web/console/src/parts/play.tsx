// How the cell's players are doing, and how many more it could take.

import { useCell } from "../cell.js";
import { count, hostList, plural } from "../format.js";
import { Card, Metric, type Tone } from "./basics.js";
import { useIsStale } from "./stale.js";

/** The `busy_ratio` at which a cell refuses new matches. */
const FULL_AT = 0.8;
/** With fewer, a cell can lose none. */
const HOSTS_MIN = 3;

export function PlayMetrics() {
  const { play, nodes } = useCell().cluster;
  const isStale = useIsStale();
  if (!play) return null;
  const { smooth_share: smooth, matches_standing: standing, busy_ratio: busy } = play;
  const hosts = nodes.filter((node) => node.info.peer_address && node.state === "ready").length;
  const free = busy === null ? null : Math.max(0, 1 - busy / FULL_AT);
  const headroom = hosts < HOSTS_MIN ? 0 : free;
  const rough = `${count(play.rough_minutes)} of ${count(play.player_minutes)} rough in 5 min`;
  const blame = play.rough_minutes > 0 ? `, ${count(play.rough_by_servers)} by the servers` : "";
  // Each host counts the minutes of the matches that it leads.
  const silent = nodes
    .filter((it) => it.info.peer_address && it.state === "unreachable")
    .map((it) => it.info.id);
  const gap =
    silent.length > 0
      ? `; what ${silent.length > 1 ? "hosts" : "host"} ${hostList(silent)} counted is missing`
      : "";
  return (
    <div class="columns four play">
      <Card>
        <Metric
          name="Smooth player-minutes"
          note={
            smooth === null
              ? "no play in 5 min" + gap
              : rough + blame + gap + (standing > 0 ? "; a standstill counts once it ends" : "")
          }
        >
          <Share share={smooth} good={standing > 0 ? Infinity : 0.99} fair={0.95} digits={1} />
        </Metric>
      </Card>
      <Card>
        <Metric name="Standing still" note="running, but no turn for 2 s">
          {isStale ? (
            "Unknown"
          ) : (
            <output class={standing > 0 ? "bad" : ""}>
              {plural(standing, "match", "matches")}
            </output>
          )}
        </Metric>
      </Card>
      <Card>
        <Metric name="Players" note="connected to this cell">
          {count(play.players)}
        </Metric>
      </Card>
      <Card>
        <Metric name="Headroom" note="free with one machine or zone gone">
          <Share share={headroom} good={0.25} fair={0.1} digits={0} />
        </Metric>
      </Card>
    </div>
  );
}

/** A share is rounded down, so that only a perfect one shows as 100%. */
function Share(props: { share: number | null; good: number; fair: number; digits: number }) {
  const { share, good, fair, digits } = props;
  if (share === null) return <>–</>;
  const tone: Tone = share >= good ? "good" : share >= fair ? "warn" : "bad";
  return <output class={tone}>{Math.floor(share * 10 ** (2 + digits)) / 10 ** digits}%</output>;
}
