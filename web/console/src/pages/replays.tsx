// The replays page. It lists finished matches from the results feed, and opens any other by its id.

import { useMemo } from "preact/hooks";
import { get } from "../api.js";
import { useCell } from "../cell.js";
import { useFetched } from "../hooks.js";
import { Card, Empty, Heading, Problem } from "../parts/basics.js";
import type { FeedPage, MatchStatus } from "../wire.js";
import { MatchTable } from "./matches.js";

const REFRESH_MS = 2000;
const ROWS = 50;
/**
 * The limit on how much of the results feed is read. The feed can only be read forwards, and a
 * league's is too long for a browser to reach its end.
 */
const EVENTS_MAX = 5000;

export function ReplaysPage() {
  const { cell } = useCell().cluster;
  const follow = useMemo(() => feedFollower(cell), [cell]);
  const { value, error } = useFetched(follow, [follow], REFRESH_MS);
  const open = (event: SubmitEvent) => {
    event.preventDefault();
    location.hash = `#/replays/${new FormData(event.target as HTMLFormElement).get("id")}`;
  };
  return (
    <>
      <Heading title="Replays" about="Matches that are over and have gone to the archive">
        <form class="actions" onSubmit={open}>
          <input type="search" name="id" placeholder="Match id" pattern="[0-9a-f]{32}" required />
          <button>Open</button>
        </form>
      </Heading>
      <Problem error={error} />
      {value?.gaveUp && (
        <div class="notice info">
          The archive is too large to list, so these are only a few. Open any other by its id.
        </div>
      )}
      {value && (
        <Card>
          {value.matches.length > 0 ? (
            <MatchTable matches={value.matches} />
          ) : (
            <Empty title="No replays yet">One appears here a few seconds after a match ends.</Empty>
          )}
        </Card>
      )}
    </>
  );
}

/** A result outranks a cut-off of the same match, and a longer cut-off a shorter one. */
const rank = ({ cut_off }: MatchStatus) => cut_off?.turns ?? Infinity;

function feedFollower(cell: number) {
  let [cursor, read] = ["", 0];
  let matches: MatchStatus[] = [];
  return async () => {
    while (read < EVENTS_MAX) {
      const page: FeedPage = await get("/v1/feed", { cell: String(cell), cursor, cut_off: "true" });
      [cursor, read] = [page.cursor, read + page.events.length];
      for (const event of page.events) {
        if (event.kind === "divergence") continue;
        const known = matches.find(({ id }) => id === event.status.id);
        if (known && rank(known) > rank(event.status)) continue;
        matches = [event.status, ...matches.filter((it) => it !== known)].slice(0, ROWS);
      }
      if (page.events.length === 0) break;
    }
    return { matches, gaveUp: read >= EVENTS_MAX };
  };
}
