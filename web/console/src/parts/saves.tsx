// The controls that suspend and fork a match, and the card that links it to its parent and its forks.

import type { Pass } from "ironfield";
import { create, get, post } from "../api.js";
import { useMayManageMatches } from "../cell.js";
import { count, matchName, shortId } from "../format.js";
import { useFetched } from "../hooks.js";
import { keepPasses } from "../passes.js";
import type { MatchStatus, Relative } from "../wire.js";
import { Action, Card, Table } from "./basics.js";

const REFRESH_MS = 10_000;

export function SuspendMatch({ match }: { match: MatchStatus }) {
  if (!["playing", "paused"].includes(match.room.phase)) return null;
  const suspend = async () => {
    if (!confirm(`Suspend ${matchName(match)}? It ends for everyone, and can go on as a fork.`))
      return;
    await post(`/v1/matches/${match.id}/suspend`);
  };
  return <Action run={suspend}>Suspend</Action>;
}

export function ForkMatch({ match }: { match: MatchStatus }) {
  if (!useMayManageMatches()) return null;
  const fork = async () => {
    const answer = prompt("How many turns should the fork keep? Leave this empty for all.")?.trim();
    if (answer === undefined) return;
    if (!/^\d*$/.test(answer)) throw new Error("the turns must be a whole number");
    const body = answer ? { turns: Number(answer) } : {};
    const path = `/v1/matches/${match.id}/fork`;
    // A match that stands still is forked at that very turn, whatever an earlier try made of it.
    const occasion = match.room.phase === "playing" || answer ? "" : `${match.room.turns}`;
    const { status, passes } = await create<{ status: MatchStatus; passes: Pass[] }>(
      path,
      body,
      occasion,
    );
    keepPasses(status, passes);
    location.hash = `#/matches/${status.id}`;
  };
  return <Action run={fork}>Fork</Action>;
}

export function Family({ match: { id, parent } }: { match: MatchStatus }) {
  const listed = useFetched(
    () => get<{ forks: Relative[] }>(`/v1/matches/${id}/forks`),
    [id],
    REFRESH_MS,
  );
  const relatives = [...(parent ? [parent] : []), ...(listed.value?.forks ?? [])];
  if (relatives.length === 0) return null;
  return (
    <Card title="Parent and forks">
      <Table columns={["Match", "Turns shared"]} capped>
        {relatives.map((it) => (
          <tr key={it.id}>
            <td>
              <a href={`#/matches/${it.id}`}>
                {it === parent ? "Parent" : "Fork"} <span class="mono">{shortId(it.id)}</span>
              </a>
            </td>
            <td>{count(it.turns)}</td>
          </tr>
        ))}
      </Table>
    </Card>
  );
}
