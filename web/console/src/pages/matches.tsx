// The list of matches. The servers search and page, so the browser only ever holds one page.

import { get } from "../api.js";
import { useMayManageMatches } from "../cell.js";
import { clock, count, matchName, plural, searchFor, sentence, SEATS_LISTED } from "../format.js";
import { useFetched, usePageParameters, useSettled } from "../hooks.js";
import { Badge, Card, Empty, Heading, PhaseBadge, Problem, Table } from "../parts/basics.js";
import { Pager, pagingIn, UnconfirmedCells, type Paging } from "../parts/pager.js";
import { Stale } from "../parts/stale.js";
import { isOver, PHASES, type MatchPage, type MatchStatus } from "../wire.js";
import { presenceOf } from "./match.js";

const PAGE_ROWS = 25;
const REFRESH_MS = 2000;

export function MatchesPage() {
  const [parameters, change] = usePageParameters();
  const [typed, phase] = [parameters.get("search") ?? "", parameters.get("phase") ?? ""];
  const search = useSettled(searchFor(typed));
  return (
    <>
      <Heading title="Matches" about="Every match that is not yet in the archive, in all cells">
        <input
          type="search"
          placeholder="Search by label or id"
          aria-label="Search"
          value={typed}
          onInput={(event) => change({ search: event.currentTarget.value, after: "" })}
        />
        <select
          aria-label="Phase"
          value={phase}
          onChange={(event) => change({ phase: event.currentTarget.value, after: "" })}
        >
          <option value="">Any phase</option>
          {PHASES.map((name) => (
            <option value={name}>{sentence(name)}</option>
          ))}
        </select>
      </Heading>
      <Pages key={`${phase}/${search}`} {...{ search, phase }} {...pagingIn(parameters, change)} />
    </>
  );
}

interface Position extends Paging {
  search: string;
  phase: string;
}

function Pages({ search, phase, cursors, setCursors }: Position) {
  const after = cursors.at(-1) ?? "";
  const load = () => loadPage(search, phase, after);
  const fetched = useFetched(load, [after], REFRESH_MS);
  const { value: page, error } = fetched;
  if (!page) return <Problem error={error} />;
  const next = page.next === after ? null : page.next;
  const gaps = page.unreachable_cells.length + page.unreachable.length + page.leaderless_groups;
  return (
    <Stale fetched={fetched}>
      <Problem error={error} />
      <UnconfirmedCells page={page} />
      {page.unreachable_cells.length > 0 && (
        <div class="notice warn">
          Cell {page.unreachable_cells.join(", ")} did not answer. Its matches are missing.
        </div>
      )}
      {page.unreachable.length > 0 && (
        <div class="notice warn">
          Host {page.unreachable.join(", ")} did not answer. Matches led there may be missing.
        </div>
      )}
      {page.leaderless_groups > 0 && (
        <div class="notice warn">
          The matches of {plural(page.leaderless_groups, "group")} with no leader just now are
          missing.
        </div>
      )}
      <Card>
        {page.matches.length > 0 ? (
          <MatchTable matches={page.matches} />
        ) : gaps > 0 || page.cells_unconfirmed || error ? (
          <Empty title="None can be listed just now" />
        ) : search || phase || after ? (
          <Empty title="No match fits">
            {search.length === 32 && <a href={`#/matches/${search}`}>Look in the archive</a>}
          </Empty>
        ) : (
          <Empty title="No matches yet">
            Your matchmaker creates one with <code>POST /v1/matches</code>.
          </Empty>
        )}
        <Pager {...{ cursors, setCursors, next }} />
      </Card>
      {search && (
        <p class="dim">
          Archived matches are not listed here.{" "}
          <a href={`#/replays?${new URLSearchParams({ search })}`}>Look among the replays</a>
        </p>
      )}
    </Stale>
  );
}

/**
 * The most requests made to fill one page. A server limits its work for one request, so a search
 * with few hits may need several.
 */
const REQUESTS_PER_PAGE_MAX = 16;

async function loadPage(search: string, phase: string, after: string): Promise<MatchPage> {
  const page: MatchPage = {
    matches: [],
    next: after,
    unreachable: [],
    unreachable_cells: [],
    leaderless_groups: 0,
    cells_unconfirmed: false,
  };
  for (let asked = 0; asked < REQUESTS_PER_PAGE_MAX; asked++) {
    // One more than fits shows whether there is a next page.
    const missing = PAGE_ROWS + 1 - page.matches.length;
    if (page.next === null || missing <= 0) break;
    const query = { search, phase, after: page.next, limit: String(missing) };
    const more: MatchPage = await get("/v1/matches", query);
    page.matches.push(...more.matches);
    page.unreachable = [...new Set([...page.unreachable, ...more.unreachable])];
    page.unreachable_cells = [...new Set([...page.unreachable_cells, ...more.unreachable_cells])];
    page.leaderless_groups = Math.max(page.leaderless_groups, more.leaderless_groups);
    page.cells_unconfirmed ||= more.cells_unconfirmed;
    page.next = more.next;
  }
  if (page.matches.splice(PAGE_ROWS).length > 0) page.next = page.matches.at(-1)!.id;
  return page;
}

/** A mark for each seat, or a count if there are too many. */
function Pips({ room }: Pick<MatchStatus, "room">) {
  const seats = room.seats.map((seat) => presenceOf(seat, room.phase));
  if (seats.length > SEATS_LISTED) {
    return <>{`${seats.filter((seat) => seat.connected).length} of ${seats.length}`}</>;
  }
  return (
    <span class="pips" role="img" aria-label={plural(seats.length, "seat")}>
      {seats.map(({ tone, words }) => (
        <i class={tone} title={words} />
      ))}
    </span>
  );
}

export function MatchTable({ matches }: { matches: MatchStatus[] }) {
  const mayWatch = useMayManageMatches();
  return (
    <div class="matches">
      <Table columns={["Match", "Id", "Phase", "Seats", "#Turns", "#Length", "#Leader", ""]}>
        {matches.map(({ room, ...match }) => (
          <tr key={match.id}>
            <td class="clipped">
              <a href={`#/matches/${match.id}`}>{matchName(match)}</a>
            </td>
            <td class="mono dim">{match.id}</td>
            <td>
              <PhaseBadge match={{ room, ...match }} />
              {room.divergences.length > 0 && <Badge tone="bad">Diverged</Badge>}
            </td>
            <td>
              <Pips room={room} />
            </td>
            <td class="number">{count(room.turns)}</td>
            <td class="number">{clock(room.turns / match.spec.turn_hz)}</td>
            <td class="number">{match.leader === null ? "–" : `Host ${match.leader}`}</td>
            <td class="number">
              {isOver(room.phase) ? (
                <a href={`#/replays/${match.id}`}>Replay</a>
              ) : (
                mayWatch && <a href={`#/matches/${match.id}/watch`}>Watch</a>
              )}
            </td>
          </tr>
        ))}
      </Table>
    </div>
  );
}
