// The page of one match, which shows its seats and their lag, its snapshots, its divergences and
// its settings.

import { get, post, saveAs } from "../api.js";
import { useCell, useMayManageMatches } from "../cell.js";
import {
  clock,
  count,
  hostList,
  matchName,
  plural,
  seatList,
  seatsIn,
  SEATS_LISTED,
  sentence,
} from "../format.js";
import { useFetched } from "../hooks.js";
import { Action, Badge, Card, Empty, Facts, Metric, Heading } from "../parts/basics.js";
import { Pending, PhaseBadge, Problem, SeatName, Table, type Tone } from "../parts/basics.js";
import { MatchFaults } from "../parts/dev.js";
import { StartOrPause, Players, Times } from "../parts/officials.js";
import { Family, ForkMatch, HowToGoOn, SuspendMatch, useForks } from "../parts/saves.js";
import { Stale } from "../parts/stale.js";
import { TimelineCard } from "../timeline/card.js";
import type { CutOff, Divergence, MatchStatus, Phase, Relative, SeatStatus } from "../wire.js";
import { groupOf, isOver } from "../wire.js";

const REFRESH_MS = 1000;
/** The lag at which a seat's bar is full. */
const LAG_S_FULL = 5;
/** A client may hold a report this long, to send it along with an input. */
const PROMPT_TURNS = 10;
const TONES_BY_TROUBLE: Tone[] = ["bad", "warn", "idle", "good"];

export function useMatch(id: string) {
  return useFetched(() => get<MatchStatus>(`/v1/matches/${id}`), [id], REFRESH_MS);
}

/** Whether the match's group can save no turn. Its status is then as it was before that. */
export function useStandsStill(id: string): boolean {
  return useCell().cluster.groups.some((group) => group.stalled && group.id === groupOf(id));
}

export function MatchPage({ id }: { id: string }) {
  const fetched = useMatch(id);
  const { value: match, error } = fetched;
  const fetchedForks = useForks(id);
  const forks = fetchedForks.value;
  const standsStill = useStandsStill(id) && !(match && isOver(match.room.phase));
  // With no status, the match may as well have ended, or never have existed.
  const stall = standsStill && (
    <div class="notice bad">
      {match
        ? "This match stands still, because its group cannot save turns."
        : "The group that this id names cannot save turns, so its live matches have stopped."}{" "}
      The <a href="#/">overview</a> shows which hosts are missing.
    </div>
  );
  if (!match)
    return (
      <>
        {stall}
        <Pending error={error} />
        {standsStill && <TimelineCard id={id} />}
      </>
    );
  const { room, spec, leader } = match;
  const connected = room.seats.filter((seat) => presenceOf(seat, room.phase).connected).length;
  const open = room.seats.filter((seat) => seat.presence === "open").length;
  const title = (
    <>
      {matchName(match)}{" "}
      {standsStill ? <Badge tone="bad">Standing still</Badge> : <PhaseBadge match={match} />}
    </>
  );
  return (
    <Stale fetched={fetched}>
      <Heading title={title} about={<span class="mono">{id}</span>}>
        {isOver(room.phase) ? <EndedActions match={match} /> : <LiveActions match={match} />}
      </Heading>
      {stall}
      <Problem error={error} />
      {match.held && (
        <div class="notice warn">
          Held: the hosts cannot prove their disks, as after a power cut. The match plays on by
          itself once its players have confirmed its turns.
        </div>
      )}
      {match.cut_off && <CutOffNotice cutOff={match.cut_off} forks={forks} />}
      <div class="columns four">
        <Card>
          <Metric name="Turns" note={`${spec.turn_hz} a second`}>
            {count(room.turns)}
          </Metric>
        </Card>
        <Card>
          <Metric name="Length" note={lengthNote(match)}>
            {clock(room.turns / spec.turn_hz)}
          </Metric>
        </Card>
        <Card>
          <Metric
            name="Connected"
            note={`of ${plural(spec.seats, "seat")}${open > 0 ? `, ${count(open)} open` : ""}`}
          >
            {standsStill ? "–" : connected}
          </Metric>
        </Card>
        <Card>
          <Metric name="Leader" note={leader !== null && `replicas ${hostList(match.replicas)}`}>
            {standsStill ? "–" : leader === null ? "Archived" : `Host ${leader}`}
          </Metric>
        </Card>
      </div>
      <TimelineCard id={id} match={match} />
      <div class="columns aside">
        <div class="stack">
          <Players match={match} forks={forks} />
          {standsStill || <Seats match={match} />}
          <Divergences match={match} />
        </div>
        <div class="stack">
          <Times match={match} />
          <Family parent={match.parent} forks={fetchedForks} />
          <Snapshots match={match} />
          <Settings match={match} />
        </div>
      </div>
    </Stale>
  );
}

const CUT_OFF_REASONS: Record<CutOff["reason"], string> = {
  sealed: "An operator gave up disks that may have held later turns.",
  ahead: "After the hosts restarted, a player or a gateway had more turns than they did.",
  unconfirmed: "After the hosts restarted, no player came back to confirm their turns.",
};

function CutOffNotice({ cutOff, forks }: { cutOff: CutOff; forks?: Relative[] }) {
  const { turns, reason, ahead, confirming } = cutOff;
  return (
    <div class="notice warn">
      Cut off after {plural(turns, "turn")}, with no result. {CUT_OFF_REASONS[reason]}
      {ahead.length > 0 && ` Claimed more turns: ${seatList(ahead)}.`}
      {confirming.length > 0 && ` Confirmed the hosts' turns: ${seatList(confirming)}.`}{" "}
      <HowToGoOn forks={forks} />
    </div>
  );
}

function lengthNote({ room, suspended }: MatchStatus): string {
  if (room.phase === "cut_off") return "cut off";
  if (suspended) return "suspended";
  if (room.end_reason) return `ended: ${room.end_reason}`;
  return room.paused_by ? `paused by: ${room.paused_by}` : "so far";
}

export function EndMatch({ match }: { match: MatchStatus }) {
  const end = async () => {
    if (confirm(`End ${matchName(match)} for everyone?`)) await post(`/v1/matches/${match.id}/end`);
  };
  return <Action run={end}>End match</Action>;
}

function LiveActions({ match }: { match: MatchStatus }) {
  if (!useMayManageMatches()) return null;
  return (
    <>
      <MatchFaults id={match.id} leader={match.leader} />
      <StartOrPause match={match} />
      <SuspendMatch match={match} />
      <ForkMatch match={match} />
      <EndMatch match={match} />
      <a class="button primary" href={`#/matches/${match.id}/watch`}>
        Watch live
      </a>
    </>
  );
}

export function DownloadReplay({ id }: { id: string }) {
  const save = () => saveAs(`/v1/matches/${id}/replay?version=2`, `${id}.replay`);
  return <Action run={save}>Download replay</Action>;
}

function EndedActions({ match }: { match: MatchStatus }) {
  const { id } = match;
  return (
    <>
      <ForkMatch match={match} />
      <DownloadReplay id={id} />
      <a class="button primary" href={`#/replays/${id}`}>
        Watch replay
      </a>
    </>
  );
}

export function presenceOf(seat: SeatStatus, phase: Phase) {
  const tones = {
    expected: "idle",
    connected: "good",
    away: "warn",
    dropped: "bad",
    left: "idle",
    open: "idle",
  };
  const connected = seat.presence === "connected" && !isOver(phase);
  const as = (tone: string, words: string) => ({ tone: tone as Tone, words, connected });
  if (isOver(phase) && seat.presence !== "open") return as("idle", "Gone");
  if (connected && seat.lagging) return as("warn", "Lagging");
  return as(tones[seat.presence], sentence(seat.presence));
}

/** Seats report only every few turns, so lag counts from when the next report was due. */
function lagSeconds({ room, spec, result, parent }: MatchStatus, index: number): number | null {
  const { presence, reported_turn } = room.seats[index]!;
  if (["open", "left", "expected"].includes(presence) || spec.hash_every_turns === 0) return null;
  if (room.phase === "loading" || room.phase === "waiting") return null;
  const cameAt = Math.max(
    parent?.turns ?? 0,
    result?.seats[index]?.occupants.at(-1)?.from_turn ?? 0,
  );
  const reportDue = Math.max(reported_turn ?? 0, cameAt) + spec.hash_every_turns;
  return Math.max(0, room.turns - 1 - reportDue - PROMPT_TURNS) / spec.turn_hz;
}

function Seats({ match }: { match: MatchStatus }) {
  const { room } = match;
  const ended = isOver(room.phase);
  // Among many seats, those in trouble come first.
  const seats = [...room.seats.entries()];
  const rank = ([, seat]: [number, SeatStatus]) =>
    seat.presence === "open"
      ? TONES_BY_TROUBLE.length
      : TONES_BY_TROUBLE.indexOf(presenceOf(seat, room.phase).tone);
  if (seats.length > SEATS_LISTED) seats.sort((a, b) => rank(a) - rank(b));
  return (
    <Card title="Seats" note={!ended && "lag is how long a seat's next hash is overdue"}>
      <Table columns={["Seat", "State", ended ? "Final hash" : "Lag", "#Last hash at turn"]} capped>
        {seats.map(([index, seat]) => {
          const [{ tone, words }, lag] = [presenceOf(seat, room.phase), lagSeconds(match, index)];
          return (
            <tr key={index}>
              <td>
                <SeatName seat={index} />
              </td>
              <td>
                <Badge tone={tone}>{words}</Badge>
              </td>
              {ended ? (
                <td class="mono">{new Map(room.final_hashes).get(index) ?? "–"}</td>
              ) : lag === null ? (
                <td class="lag">–</td>
              ) : (
                <td class="lag">
                  <meter max={LAG_S_FULL} low={1} high={3} optimum={0} value={lag} />
                  {lag.toFixed(1)} s
                </td>
              )}
              <td class="number">
                {seat.reported_turn === null ? "–" : count(seat.reported_turn)}
              </td>
            </tr>
          );
        })}
      </Table>
    </Card>
  );
}

function Divergences({ match: { id, room } }: { match: MatchStatus }) {
  const { divergences, postmortems = [] } = room;
  return (
    <Card title="Divergences">
      {divergences.length === 0 && (
        <Empty title="None">No two seats have reported different hashes for a turn.</Empty>
      )}
      {postmortems.length > 0 && (
        <div class="divergence">
          <div>
            {postmortems.map(({ turn }) => (
              <a class="button" href={`#/matches/${id}/divergences/${turn}`}>
                Compare the sides of turn {count(turn)}
              </a>
            ))}
          </div>
        </div>
      )}
      {divergences.map(({ turn, minority, hashes }) => {
        const odd = seatsIn(minority);
        const substitutes = room.flag_senders.find((it) => it.turn === turn)?.substitutes ?? [];
        return (
          <div class="divergence">
            <p>
              <b>Turn {count(turn)}:</b>{" "}
              {odd.length > 0 ? `${seatList(odd)} against the majority` : "there is no majority"}
            </p>
            {substitutes.map(({ seat, player }) => (
              <p>
                The hash of seat {seat} came from {player ? <bdi>{player}</bdi> : "a substitute"},
                who took the seat later.
              </p>
            ))}
            <div>
              {camps(hashes).map(([hash, seats]) => (
                <span class={seats.every((seat) => odd.includes(seat)) ? "odd" : ""}>
                  {seats.length === 1 ? (
                    <SeatName seat={seats[0]!} />
                  ) : (
                    <span title={seats.join(", ")}>{plural(seats.length, "seat")}</span>
                  )}{" "}
                  <span class="mono">{hash}</span>
                </span>
              ))}
            </div>
          </div>
        );
      })}
    </Card>
  );
}

/** Each hash with the seats that gave it. They are grouped only if there are too many to list. */
function camps(hashes: Divergence["hashes"]): [string, number[]][] {
  if (hashes.length <= SEATS_LISTED) return hashes.map(([seat, hash]) => [hash, [seat]]);
  const byHash = new Map<string, number[]>();
  for (const [seat, hash] of hashes) byHash.set(hash, [...(byHash.get(hash) ?? []), seat]);
  return [...byHash];
}

function Snapshots({ match: { room, spec, archived_snapshots } }: { match: MatchStatus }) {
  const archived = archived_snapshots.map((it) => it.claim.turn);
  const where = (turn: number) => (archived.includes(turn) ? ", archived" : "");
  const rows = [...new Set([...room.snapshots, ...archived])]
    .toSorted((a, b) => b - a)
    .map((turn) => [`Turn ${count(turn)}`, `at ${clock(turn / spec.turn_hz)}${where(turn)}`]);
  return (
    <Card title="Snapshots" note={rows.length > 0 && "vouched for by the players"}>
      {rows.length > 0 ? (
        <Facts facts={Object.fromEntries(rows)} />
      ) : isOver(room.phase) ? (
        <Empty title="None" />
      ) : (
        <Empty title="None yet">Whoever joins now starts from the seed.</Empty>
      )}
    </Card>
  );
}

function Settings({ match: { spec } }: { match: MatchStatus }) {
  const every = (turns: number) => (turns > 0 ? `every ${plural(turns, "turn")}` : "never");
  const facts = {
    Hashes: every(spec.hash_every_turns),
    Snapshots: every(spec.snapshot_every_turns),
    "Spectator delay": plural(spec.spectator_delay_turns, "turn"),
    Setup: <span class="mono">{spec.setup || "–"}</span>,
  };
  return (
    <Card title="Settings">
      <Facts facts={facts} />
    </Card>
  );
}
