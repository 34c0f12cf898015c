// The replays page. It searches the matches that are over, in all cells, newest first.

import { get } from "../api.js";
import { clock, date, matchName, searchFor } from "../format.js";
import { useFetched, usePageParameters, useSettled } from "../hooks.js";
import {
  Badge,
  Card,
  Empty,
  Heading,
  Pending,
  PhaseBadge,
  Problem,
  Table,
} from "../parts/basics.js";
import { Pager, pagingIn, UnconfirmedCells, type Paging } from "../parts/pager.js";
import { Stale } from "../parts/stale.js";
import type { MatchStatus, SearchPage } from "../wire.js";

const PAGE_ROWS = 25;
/** Each row may cost a request to a bucket, so this list is refreshed less often than the others. */
const REFRESH_MS = 10_000;

export function ReplaysPage() {
  const [parameters, change] = usePageParameters();
  const field = (name: string) => ({
    value: parameters.get(name) ?? "",
    onInput: (event: { currentTarget: HTMLInputElement }) =>
      change({ [name]: event.currentTarget.value, after: "" }),
  });
  const [typed, first, last] = [field("search"), field("from"), field("to")];
  const player = field("player");
  const filter = {
    search: useSettled(searchFor(typed.value)),
    player: useSettled(player.value.trim()),
    from: unixS(first.value, "00:00:00"),
    to: unixS(last.value, "23:59:59"),
  };
  return (
    <>
      <Heading title="Replays" about="Matches that are over, in all cells, newest first">
        <input
          type="search"
          placeholder="Search by player, label or id"
          aria-label="Search"
          {...typed}
        />
        <input
          type="search"
          placeholder="A player's whole id"
          aria-label="Exact player"
          {...player}
        />
        <label>
          From <input type="date" {...first} />
        </label>
        <label>
          To <input type="date" {...last} />
        </label>
      </Heading>
      <Pages key={JSON.stringify(filter)} filter={filter} {...pagingIn(parameters, change)} />
    </>
  );
}

/** A time of day in this browser's zone. A year that is still being typed, such as 0020, is no date. */
function unixS(day: string, time: string): string {
  const seconds = String(new Date(`${day}T${time}`).getTime() / 1000);
  return /^\d{9,10}$/.test(seconds) ? seconds : "";
}

type Filter = Record<"search" | "player" | "from" | "to", string>;

function Pages({ filter, ...paging }: { filter: Filter } & Paging) {
  const cursor = paging.cursors.at(-1) ?? "";
  const query = { ...filter, over: "true", cursor, limit: String(PAGE_ROWS) };
  const fetched = useFetched(() => get<SearchPage>("/v1/search", query), [cursor], REFRESH_MS);
  const { value: page, error } = fetched;
  if (!page) return <Pending error={error} />;
  const next = page.next === cursor ? null : page.next;
  return (
    <Stale fetched={fetched}>
      <Problem error={error} />
      <UnconfirmedCells page={page} />
      {page.incomplete_cells.length > 0 && (
        <div class="notice warn">
          Matches of cell {page.incomplete_cells.join(", ")} may be missing. Hosts there do not
          answer, cannot reach the archive, or are still indexing it.
        </div>
      )}
      <Card>
        {page.matches.length > 0 ? (
          <ReplayTable matches={page.matches} />
        ) : next ? (
          <Empty title="None found so far">Next searches further back.</Empty>
        ) : page.incomplete_cells.length > 0 || page.cells_unconfirmed ? (
          <Empty title="None can be listed just now" />
        ) : cursor || Object.values(filter).some(Boolean) ? (
          <Empty title="No replay fits">
            <a
              href={`#/matches?${new URLSearchParams({ search: filter.search || filter.player })}`}
            >
              Look among the live matches
            </a>
          </Empty>
        ) : (
          <Empty title="No replays yet">One appears here a few seconds after a match ends.</Empty>
        )}
        <Pager {...paging} next={next} />
      </Card>
    </Stale>
  );
}

/** Everybody who has had a seat. */
function playersOf({ result }: MatchStatus): string {
  const ids = result?.seats.flatMap((seat) => [...seat.occupants, seat].map((it) => it.player));
  return [...new Set(ids?.filter(Boolean))].join(", ");
}

function ReplayTable({ matches }: { matches: MatchStatus[] }) {
  return (
    <div class="matches">
      <Table columns={["Match", "Players", "Date", "#Length", "Id", ""]}>
        {matches.map((match) => (
          <tr key={match.id}>
            <td class="clipped">
              <a href={`#/matches/${match.id}`}>{matchName(match)}</a>
            </td>
            <td class="clipped" title={playersOf(match)}>
              {playersOf(match) || "–"}
            </td>
            <td>
              {date(match.result?.ended_unix_s ?? match.result?.created_unix_s)}{" "}
              {(match.cut_off || match.suspended) && <PhaseBadge match={match} />}
              {match.room.divergences.length > 0 && <Badge tone="bad">Diverged</Badge>}
            </td>
            <td class="number">{clock(match.room.turns / match.spec.turn_hz)}</td>
            <td class="mono dim">{match.id}</td>
            <td class="number">
              <a href={`#/replays/${match.id}`}>Replay</a>
            </td>
          </tr>
        ))}
      </Table>
    </div>
  );
}
