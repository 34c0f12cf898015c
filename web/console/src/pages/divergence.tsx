// The page of one divergence, which sets its sides next to each other and names the parts that differ.

import { get, saveAs } from "../api.js";
import { useMayManageMatches } from "../cell.js";
import {
  clock,
  count,
  matchName,
  plural,
  seatList,
  seatsIn,
  SEATS_LISTED,
  sentence,
} from "../format.js";
import { useFetched } from "../hooks.js";
import { Action, Badge, Card, Empty, Facts, Heading, Pending, Problem } from "../parts/basics.js";
import type { DivergenceReport, MatchStatus, SideReport as Side } from "../wire.js";
import { useMatch } from "./match.js";

const REFRESH_MS = 2000;

export function DivergencePage({ id, turn }: { id: string; turn: number }) {
  const { value: match, error } = useMatch(id);
  const isOfficial = useMayManageMatches();
  if (!match) return <Pending error={error} />;
  const about = (
    <>
      At {clock(turn / match.spec.turn_hz)} in <a href={`#/matches/${id}`}>{matchName(match)}</a>
    </>
  );
  return (
    <>
      <Heading title={`Divergence at turn ${count(turn)}`} about={about} />
      {isOfficial ? (
        <Sides match={match} turn={turn} />
      ) : (
        <Empty title="For officials only">
          A state shows all of a game, so it takes a matchmaker's key.
        </Empty>
      )}
    </>
  );
}

function Sides({ match, turn }: { match: MatchStatus; turn: number }) {
  const path = `/v1/matches/${match.id}/divergences/${turn}`;
  const everyMs = match.leader === null ? undefined : REFRESH_MS;
  const { value: report, error } = useFetched(
    () => get<DivergenceReport>(path),
    [path, everyMs],
    everyMs,
  );
  if (!report) return <Pending error={error} />;
  return (
    <>
      <Problem error={error} />
      {report.first_differing_part !== null && (
        <div class="notice warn">
          The first part that differs is <bdi class="part-name">{report.first_differing_part}</bdi>
        </div>
      )}
      <div class="sides">
        {report.sides.map((side) => (
          <SideCard match={match} report={report} side={side} />
        ))}
      </div>
      <Parts report={report} />
    </>
  );
}

function SideCard({
  match,
  report,
  side,
}: {
  match: MatchStatus;
  report: DivergenceReport;
  side: Side;
}) {
  const seats = seatsIn(side.seats);
  const everyone = report.sides.flatMap((it) => seatsIn(it.seats));
  const players = (side.senders ?? []).flatMap((it) => it.player ?? []);
  const path = `/v1/matches/${match.id}/divergences/${report.turn}/states/${side.hash}`;
  const facts = {
    ...(players.length > 0 && players.length <= SEATS_LISTED && { Players: players.join(", ") }),
    Hash: <span class="mono">{side.hash}</span>,
    "Parts given by": side.parts ? plural(seatsIn(side.parts.seats).length, "seat") : "nobody",
    State: side.state
      ? `${plural(side.state.len, "byte")}, of turn ${count(report.state_turn!)}`
      : "none uploaded",
  };
  return (
    <Card title={sideName(side)} note={`${seats.length} of ${everyone.length}`}>
      <Facts facts={facts} />
      {side.state && (
        <Action run={() => saveAs(path, `${match.id}-${report.state_turn}-${side.hash}.state`)}>
          Download state
        </Action>
      )}
    </Card>
  );
}

function sideName(side: Side): string {
  const seats = seatsIn(side.seats);
  return seats.length > 4 ? plural(seats.length, "seat") : sentence(seatList(seats));
}

function Parts({ report: { sides, differing_parts, turn } }: { report: DivergenceReport }) {
  const speaking = sides.filter((side) => side.parts);
  if (speaking.length < 2) {
    return (
      <Card title="Parts">
        <Empty title="Nothing to compare">
          Two sides must give their parts, which a game does only if it reports them to the SDK.
        </Empty>
      </Card>
    );
  }
  const names = [...new Set(speaking.flatMap((side) => side.parts!.hashes.map((it) => it.name)))];
  const hashOf = (side: Side, name: string) =>
    side.parts!.hashes.find((it) => it.name === name)?.hash ?? "missing";
  return (
    <Card
      title="Parts"
      note={`${differing_parts.length} of ${names.length} differ at turn ${count(turn)}`}
    >
      {names.map((name) => {
        const differs = differing_parts.includes(name);
        return (
          <div class="part">
            <bdi class="part-name">{name}</bdi>
            <Badge tone={differs ? "bad" : "idle"}>{differs ? "Differs" : "Same"}</Badge>
            {differs && (
              <div>
                {speaking.map((side) => (
                  <span>
                    {sideName(side)} <span class="mono">{hashOf(side, name)}</span>
                  </span>
                ))}
              </div>
            )}
          </div>
        );
      })}
    </Card>
  );
}
