// The controls that suspend and fork a match, and the card that links it to its parent and its forks.

import type { Pass } from "ironfield";
import { create, get, post } from "../api.js";
import { useMayManageMatches } from "../cell.js";
import { count, matchName, shortId } from "../format.js";
import { useFetched, type Fetched } from "../hooks.js";
import { keepPasses } from "../passes.js";
import type { MatchStatus, Relative } from "../wire.js";
import { Action, Card, Empty, Table } from "./basics.js";

const REFRESH_MS = 5000;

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

export function useForks(id: string): Fetched<Relative[]> {
  const load = async () => (await get<{ forks: Relative[] }>(`/v1/matches/${id}/forks`)).forks;
  return useFetched(load, [id], REFRESH_MS);
}

/** The advice for a match that stopped undecided. A second fork would split its players. */
export function HowToGoOn({ forks }: { forks?: Relative[] }) {
  if (!forks) return null;
  const [longest] = forks.toSorted((a, b) => b.turns - a.turns);
  if (!longest) return <>To go on, fork it.</>;
  return (
    <>
      It has been forked, and <a href={`#/matches/${longest.id}`}>match {shortId(longest.id)}</a>{" "}
      goes on from turn {count(longest.turns)}.
    </>
  );
}

export function Family({ parent, forks }: { parent: Relative | null; forks: Fetched<Relative[]> }) {
  const relatives = [...(parent ? [parent] : []), ...(forks.value ?? [])];
  if (relatives.length === 0 && !forks.error) return null;
  return (
    <Card title="Parent and forks">
      {forks.error && <Empty title="Its forks cannot be listed just now" />}
      {relatives.length > 0 && (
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
      )}
    </Card>
  );
}
