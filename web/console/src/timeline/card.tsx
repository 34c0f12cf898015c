// A match's timeline: what probably went wrong, in words, and then a track for the room and for each seat.

import type { ComponentChildren } from "preact";
import { useState } from "preact/hooks";
import { ApiError, get } from "../api.js";
import { count, day, duration, plural, SEATS_LISTED, sum, timeOfDay } from "../format.js";
import { useFetched, useUnchangedFor } from "../hooks.js";
import { Badge, Card, Empty, SeatName, Table, type Tone } from "../parts/basics.js";
import { Stale } from "../parts/stale.js";
import { isOver, type MatchStatus } from "../wire.js";
import { lengthMs, type Connection, type Period, type SeatTimeline } from "./wire.js";
import type { Finding, SeatStall, Span, Stall, Timeline } from "./wire.js";
import { inWords, TRANSPORTS } from "./words.js";

/** A line is sampled this often. */
const SAMPLE_MS = 5000;
const REFRESH_MS = 5000;
/** The status of a match that is playing shows a new turn more often than this. */
const STILL_AFTER_MS = 2200;
const FINDINGS_LISTED = 6;
/** The least round trip, and the loss, at which a bar fills its track. */
const FULL_ROUND_TRIP_MS = 100;
const FULL_LOSS_PERCENT = 20;

const CAUSES = {
  room: "the whole match",
  edge: "the edge",
  unknown: "no server fault recorded",
};

/** What is said when there are no findings. */
const VERDICTS = {
  Smooth: ["good", "Nobody waited for a turn, and no game fell behind."],
  "No play": ["idle", "No player has been measured."],
  "No such player": ["idle", "No seat or player of this match fits the filter."],
  "No verdict yet": ["idle", "The match's next turn, or a game's next hash, has not been seen."],
} satisfies Record<string, [Tone, string]>;
type Verdict = keyof typeof VERDICTS;

/** The part of a track that a time takes up. */
type Place = (period: Period) => { left: string; width: string };

/** It needs no status, since a match that stands still has none. */
export function TimelineCard({ id, match }: { id: string; match?: MatchStatus }) {
  const isLive = !match || !isOver(match.room.phase);
  const load = () => get<Timeline>(`/v1/matches/${id}/timeline`);
  const isInDoubt = useMayBeFrozen(match);
  const fetched = useFetched(load, [id, isLive, isInDoubt], isLive ? REFRESH_MS : undefined);
  const { value, error } = fetched;
  if (value)
    return (
      <Stale fetched={fetched}>
        <Loaded timeline={value} match={match} isInDoubt={isInDoubt || error !== undefined} />
      </Stale>
    );
  if (!match || !error) return null;
  const isAbsent = error instanceof ApiError && error.status === 404;
  return (
    <Card title="Timeline">
      <Empty title={isAbsent ? "None was kept for this match" : "It cannot be read just now"} />
    </Card>
  );
}

/** Whether a match that should have turns is not seen to. A timeline shows a freeze only some seconds later. */
function useMayBeFrozen(match?: MatchStatus): boolean {
  const [first] = useState(match?.room.turns);
  const isStill = useUnchangedFor(match?.room.turns, STILL_AFTER_MS);
  return !match || (match.room.phase === "playing" && (isStill || match.room.turns === first));
}

function Loaded({
  timeline,
  match,
  isInDoubt,
}: {
  timeline: Timeline;
  match?: MatchStatus;
  isInDoubt: boolean;
}) {
  const [wanted, setWanted] = useState("");
  const periodMs = match ? 1000 / match.spec.turn_hz : 0;
  const all = timeline.seats.map((line, seat) => ({
    seat,
    line,
    player: line.players.join(", then "),
  }));
  const isLarge = all.length > SEATS_LISTED;
  const text = wanted.trim().toLowerCase();
  const fits = (seat: number, players: (string | null)[]) =>
    text === "" || `${seat}` === text || players.some((it) => it?.toLowerCase().includes(text));
  const seats = all.filter(({ seat, line }) => fits(seat, line.players));
  const findings = timeline.findings.filter((it) => it.seat === null || fits(it.seat, [it.player]));
  // The findings come with the worst first. Open seats have nothing to show.
  const rank = ({ seat, line }: { seat: number; line: SeatTimeline }) => {
    const at = findings.findIndex((it) => it.seat === seat);
    return at >= 0 ? at : findings.length + (line.open ? 1 : 0);
  };
  const shown = isLarge
    ? seats.toSorted((a, b) => rank(a) - rank(b)).slice(0, SEATS_LISTED)
    : seats;
  const open = all.filter((it) => it.line.open).length;
  const minutes = sum(timeline.seats.map((it) => it.minutes));
  const smooth = minutes - sum(timeline.seats.map((it) => it.rough_minutes));
  const whole = wholeOf(timeline);
  const percent = (at: number) =>
    100 * Math.min(Math.max((at - whole.from_unix_ms) / lengthMs(whole), 0), 1);
  const place: Place = ({ from_unix_ms: from, until_unix_ms: until }) => ({
    left: `${percent(from)}%`,
    width: `${percent(until) - percent(from)}%`,
  });
  const roundTrips = shown.flatMap((it) => it.line.spans.map((span) => span.round_trip_ms ?? 0));
  const fullMs = Math.max(FULL_ROUND_TRIP_MS, ...roundTrips);
  let verdict: Verdict = seats.some((it) => it.line.minutes > 0) ? "Smooth" : "No play";
  // A timeline shows a lag only some seconds after the status does.
  const isLagging = match?.room.phase === "playing" && match.room.seats.some((it) => it.lagging);
  if (isInDoubt || isLagging) verdict = "No verdict yet";
  const isStranger = text !== "" && seats.length === 0;
  const note = [
    `${count(smooth)} of ${plural(minutes, "player-minute")} without a stall`,
    ...(open > 0 ? [`${count(open)} of ${plural(all.length, "seat")} open`] : []),
  ];
  return (
    <Card title="Timeline" note={note.join(" · ")}>
      {isStranger ? (
        <Findings findings={[]} verdict="No such player" />
      ) : (
        <Findings findings={findings} verdict={verdict} />
      )}
      <div class="tracks">
        <div class="track-row">
          <span class="dim">{day(whole.from_unix_ms)}</span>
          <div class="track-times">
            {[0, 0.5, 1].map((share) => (
              <span>{timeOfDay(whole.from_unix_ms + share * lengthMs(whole))}</span>
            ))}
          </div>
        </div>
        <RoomTrack timeline={timeline} end={whole.until_unix_ms} place={place} />
        {shown.map((it) => (
          <SeatTrack key={it.seat} {...it} place={place} fullMs={fullMs} periodMs={periodMs} />
        ))}
      </div>
      <footer class="track-legend">
        <Badge tone="info">Round trip, to {fullMs} ms</Badge>
        <Badge tone="warn">Loss, to {FULL_LOSS_PERCENT}%</Badge>
        <Badge tone="bad">Stall</Badge>
        <Badge tone="idle">New leader or connection</Badge>
        {isLarge && (
          <input
            type="search"
            aria-label="Player or seat"
            placeholder={`Player or seat (worst ${SEATS_LISTED} of ${all.length} shown)`}
            onInput={(event) => setWanted(event.currentTarget.value)}
          />
        )}
      </footer>
    </Card>
  );
}

/** The time from the first thing that the timeline has until the last. */
function wholeOf({ standing_since_unix_ms: since, stalls, leaders, seats }: Timeline): Period {
  const periods = [...stalls, ...seats.flatMap((it) => [...it.connections, ...it.stalls])];
  const times = periods.flatMap((it) => [it.from_unix_ms, it.until_unix_ms]);
  times.push(...leaders.map((it) => it.from_unix_ms));
  if (since !== null || times.length === 0) times.push(since ?? Date.now(), Date.now());
  // The first connections and leaders of a troubled match are no longer listed, but its first span is.
  const from = Math.min(...times, ...seats.flatMap((it) => it.spans[0]?.until_unix_ms ?? []));
  return { from_unix_ms: from, until_unix_ms: Math.max(from + 10_000, ...times) };
}

function Findings({ findings, verdict }: { findings: Finding[]; verdict: Verdict }) {
  const [tone, meaning] = VERDICTS[verdict];
  const [listed, setListed] = useState(FINDINGS_LISTED);
  const more = findings.length - listed;
  return (
    <ul class="findings">
      {findings.length === 0 && (
        <li>
          <Badge tone={tone}>{verdict}</Badge>
          <p>{meaning}</p>
        </li>
      )}
      {findings.slice(0, listed).map((it) => (
        <li>
          <Badge tone={it.server_fault ? "bad" : "warn"}>
            {it.server_fault ? "Servers" : "No fault recorded"}
          </Badge>
          <p>{inWords(it)}</p>
        </li>
      ))}
      {more > 0 && (
        <li>
          <button class="quiet" onClick={() => setListed(Infinity)}>
            Show {count(more)} more
          </button>
        </li>
      )}
    </ul>
  );
}

function RoomTrack({ timeline, end, place }: { timeline: Timeline; end: number; place: Place }) {
  const { leaders, stalls, standing_since_unix_ms: since } = timeline;
  const changes = leaders.slice(1).filter((it, at) => it.node !== leaders[at]!.node);
  return (
    <div class="track-row">
      <Caption name="Servers">{plural(changes.length, "change")} of leader</Caption>
      <div class="track">
        {leaders.map(({ node, from_unix_ms, failover }, at) => (
          <b
            style={place({ from_unix_ms, until_unix_ms: leaders[at + 1]?.from_unix_ms ?? end })}
            title={`Host ${node} led from ${timeOfDay(from_unix_ms)}${failover ? ", after a failover" : ""}`}
          >
            Host {node}
          </b>
        ))}
        <StallMarks stalls={stalls} place={place} />
        {since !== null && (
          <i class="bad" style={place({ from_unix_ms: since, until_unix_ms: end })} />
        )}
      </div>
    </div>
  );
}

function Caption({ name, children }: { name: ComponentChildren; children: ComponentChildren }) {
  return (
    <div class="track-caption">
      <span>{name}</span>
      <small>{children}</small>
    </div>
  );
}

function StallMarks({ stalls, place }: { stalls: Stall[]; place: Place }) {
  return stalls.map((it) => (
    <i
      class="bad"
      style={place(it)}
      title={`${timeOfDay(it.from_unix_ms)}: turn ${it.turn} took ${duration(lengthMs(it))}`}
    />
  ));
}

interface SeatProps {
  seat: number;
  line: SeatTimeline;
  player: string;
  place: Place;
  fullMs: number;
  periodMs: number;
}

const describe = (it: Connection) => `Node ${it.edge} · ${TRANSPORTS[it.transport]}`;

/** A connection may have lasted until just before its next sample, unless it was lost or replaced. */
function shownFor(connection: Connection, { connections, stalls }: SeatTimeline): Period {
  const next = Math.min(
    connections[connections.indexOf(connection) + 1]?.from_unix_ms ?? Infinity,
    ...stalls
      .filter((it) => it.disconnected && it.until_unix_ms > connection.until_unix_ms)
      .map((it) => it.from_unix_ms),
  );
  return { ...connection, until_unix_ms: Math.min(connection.until_unix_ms + SAMPLE_MS, next) };
}

function SeatTrack({ seat, line, player, place, fullMs, periodMs }: SeatProps) {
  const [isOpen, setOpen] = useState(false);
  const bar = (tone: string, span: Span, share: number) =>
    share > 0 && (
      <i class={tone} style={{ ...place(span), height: `${100 * Math.min(share, 1)}%` }} />
    );
  const hasChangedHands = line.players.length > 1;
  return (
    <details onToggle={(event) => setOpen(event.currentTarget.open)}>
      <summary class="track-row">
        <Caption
          name={
            <>
              <SeatName seat={seat} /> {player}
            </>
          }
        >
          {line.open
            ? "Open"
            : line.round_trip_ms === null
              ? "No connection on record"
              : `${line.round_trip_ms} ms · ${plural(line.stall_count, "stall")} · ${plural(line.reconnections, "reconnection")}`}
        </Caption>
        <div class="track">
          {line.spans.map((span) => [
            bar("info", span, (span.round_trip_ms ?? 0) / fullMs),
            bar("warn", span, (span.loss_percent ?? 0) / FULL_LOSS_PERCENT),
            bar("bad", span, span.stalls > 0 ? 0.06 : 0),
          ])}
          {line.connections.map((it) => (
            <b style={place(shownFor(it, line))}>
              {hasChangedHands && it.player !== null && `${it.player} · `}
              {describe(it)}
            </b>
          ))}
          <StallMarks stalls={line.stalls} place={place} />
        </div>
      </summary>
      {isOpen && <SeatTable line={line} periodMs={periodMs} />}
    </details>
  );
}

/** All that is known of one seat, in order of time. */
function SeatTable({ line, periodMs }: { line: SeatTimeline; periodMs: number }) {
  const event = (it: Connection | SeatStall, words: string) => ({
    at: it.from_unix_ms,
    cells: (
      <td colSpan={4}>
        {line.players.length > 1 && it.player !== null && `${it.player}: `}
        {words}
      </td>
    ),
  });
  const figures = (it: Span) => [
    it.round_trip_ms === null ? "–" : `${it.round_trip_ms} ms`,
    it.loss_percent === null ? "–" : `${it.loss_percent}%`,
    it.lag_max_turns * periodMs > 0 ? duration(it.lag_max_turns * periodMs) : "–",
    it.stalls,
  ];
  const rows = [
    ...line.connections.map((it) =>
      event(it, `Connected to node ${it.edge} of cell ${it.cell} over ${TRANSPORTS[it.transport]}`),
    ),
    ...line.stalls.map((it) =>
      event(
        it,
        `Waited ${duration(lengthMs(it))} for turn ${it.turn}${it.disconnected ? ", with no connection" : ""}: ${CAUSES[it.cause]}`,
      ),
    ),
    ...line.spans.map((it) => ({
      at: it.from_unix_ms,
      cells: figures(it).map((figure) => <td class="number">{figure}</td>),
    })),
  ];
  return (
    <Table capped columns={["From", "#Round trip", "#Loss", "#Lag", "#Stalls"]}>
      {rows
        .sort((a, b) => a.at - b.at)
        .map(({ at, cells }) => (
          <tr>
            <td class="dim">{timeOfDay(at)}</td>
            {cells}
          </tr>
        ))}
    </Table>
  );
}
