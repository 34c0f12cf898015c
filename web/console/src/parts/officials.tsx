// An official's controls on a match's page, and the card that shows the players and the result.

import { post } from "../api.js";
import { useMayManageMatches } from "../cell.js";
import { count, matchName, sentence, date } from "../format.js";
import { issuePass, useLostPasses, validPasses } from "../passes.js";
import {
  isSuspended,
  type Agreement,
  type MatchStatus,
  type Relative,
  type SeatResult,
} from "../wire.js";
import { Action, Badge, Card, Facts, PhaseBadge, SeatName, Table, type Tone } from "./basics.js";
import { HowToGoOn } from "./saves.js";

const AGREEMENT_TONES: Record<Agreement, Tone> = {
  agreed: "good",
  disagreed: "bad",
  no_show: "warn",
  unconfirmed: "idle",
};

const AGREEMENT_ADVICE = {
  disagreed: "The seats' outcomes or hashes differ. Adjudicate the replay to find who is right.",
  no_show: "A seat never came.",
  unconfirmed: "Too few seats gave an outcome. Adjudicate the replay to find the winner.",
};

/** The button that starts a waiting match, pauses a running one, or resumes a paused one. */
export function StartOrPause({ match: { id, room } }: { match: MatchStatus }) {
  const seen = { pause_orders: room.pause_orders };
  const order = (name: string) => () => post(`/v1/matches/${id}/${name}`, seen);
  if (room.phase === "waiting")
    return <Action run={() => post(`/v1/matches/${id}/start`)}>Start now</Action>;
  if (room.phase === "playing") return <Action run={order("pause")}>Pause match</Action>;
  return room.phase === "paused" ? <Action run={order("resume")}>Resume match</Action> : null;
}

export function Players({ match, forks }: { match: MatchStatus; forks?: Relative[] }) {
  const mayManage = useMayManageMatches();
  useLostPasses(match);
  const { id, result, room } = match;
  if (!result) return null;
  const isOver = room.end_reason !== null;
  const hasOrders = mayManage && !isOver && !match.cut_off;
  // The seat may change hands while the official is being asked.
  const seen = (seat: number) => ({ pass_generation: result.seats[seat]?.pass_generation });
  const remove = async (seat: number) => {
    if (!confirm(`Remove seat ${seat} from ${matchName(match)} for good?`)) return;
    await post(`/v1/matches/${id}/seats/${seat}/remove`, seen(seat));
  };
  const issue = async (seat: number, order: "reissue" | "assign") => {
    const question =
      order === "assign"
        ? `What is the id of seat ${seat}'s new player?`
        : `Seat ${seat}'s pass will stop working, and snapshots that rest on its word will be withdrawn. What is its player's id from now on?`;
    const player = prompt(question, (order === "reissue" && result.seats[seat]?.player) || "");
    if (player === null) return;
    await issuePass(match, seat, order, player);
  };
  const agreement = isSuspended(match) ? null : result.agreement;
  const note = agreement && <Badge tone={AGREEMENT_TONES[agreement]}>{sentence(agreement)}</Badge>;
  return (
    <Card
      title={isOver ? "Result" : "Players"}
      note={isSuspended(match) ? <PhaseBadge match={match} /> : note}
    >
      <Table columns={["Seat", "Player", "Outcome", ...(hasOrders ? ["Orders"] : [])]} capped>
        {result.seats.map((seat, index) => (
          <tr key={index}>
            <td>
              <SeatName seat={index} />
            </td>
            <td class="wraps">
              <Occupants seat={seat} />
            </td>
            <td class={seat.outcome === null ? "" : "mono"}>{describeOutcome(seat)}</td>
            {hasOrders && (
              <td>
                <div class="actions orders">
                  {room.seats[index]?.vacant && (
                    <Action run={() => issue(index, "assign")}>Assign</Action>
                  )}
                  {!seat.open && !seat.removed && room.seats[index]?.presence !== "left" && (
                    <>
                      <Action run={() => issue(index, "reissue")}>Reissue</Action>
                      <Action run={() => remove(index)}>Remove</Action>
                    </>
                  )}
                </div>
              </td>
            )}
          </tr>
        ))}
      </Table>
      {agreement && agreement !== "agreed" && (
        <footer>
          <span>{AGREEMENT_ADVICE[agreement]}</span>
        </footer>
      )}
      {isSuspended(match) && (
        <footer>
          <span>
            This result decides nothing. <HowToGoOn forks={forks} />
          </span>
        </footer>
      )}
      {hasOrders &&
        validPasses(match).map((pass) => (
          <label class="pass" key={pass.seat}>
            Give this pass to the player of seat {pass.seat}
            <input
              readOnly
              value={JSON.stringify(pass)}
              onFocus={(e) => e.currentTarget.select()}
            />
          </label>
        ))}
    </Card>
  );
}

/** A seat's player, below those who had it before. */
function Occupants({ seat: { player, open, occupants } }: { seat: SeatResult }) {
  if (occupants.length === 0) return <>{open ? "Open" : (player ?? "–")}</>;
  return (
    <>
      {occupants.map((it) => (
        <div>
          {it.player ?? "–"}
          {it.from_turn !== null && ` from turn ${count(it.from_turn)}`}
          {it.exit && ` (${it.exit})`}
        </div>
      ))}
    </>
  );
}

export function Times({ match: { result } }: { match: MatchStatus }) {
  if (!result) return null;
  const facts = {
    Created: date(result.created_unix_s),
    Started: date(result.started_unix_s),
    Ended: date(result.ended_unix_s),
  };
  return (
    <Card title="Times">
      <Facts facts={facts} />
    </Card>
  );
}

/** Shows an outcome as text if it is printable UTF-8, and otherwise in hexadecimal. */
function describeOutcome({ outcome, removed, no_show, finished }: SeatResult): string {
  if (outcome === null) {
    return removed ? "Removed" : no_show ? "Never came" : finished ? "Finished" : "–";
  }
  const bytes = Uint8Array.from(outcome.match(/../g) ?? [], (byte) => parseInt(byte, 16));
  const text = new TextDecoder("utf-8", { ignoreBOM: true }).decode(bytes);
  // Invalid bytes decode as U+FFFD. Invisible characters could make two outcomes look the same.
  return /[\p{C}\uFFFD]/u.test(text) ? outcome : `"${text}"`;
}
