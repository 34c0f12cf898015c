// The passes that this tab has been given for players. The server hands each out only once, and a
// reissue costs the match its seat's snapshots, so they outlast a reload.

import type { Pass } from "ironfield";
import { useEffect } from "preact/hooks";
import { ApiError, create } from "./api.js";
import type { MatchStatus } from "./wire.js";

type Kept = Record<number, { pass: Pass; generation: number }>;

const itemOf = (id: string): string => `ironfield-passes-${id}`;
const read = (id: string): Kept => JSON.parse(sessionStorage.getItem(itemOf(id)) ?? "{}");

/** Takes passes, of which an open seat has none, and the status that came with them. */
export function keepPasses({ id, result }: MatchStatus, passes: (Pass | null)[]): void {
  const kept = read(id);
  for (const pass of passes.filter((it) => it !== null)) {
    kept[pass.seat!] = { pass, generation: result?.seats[pass.seat!]?.pass_generation ?? 0 };
  }
  sessionStorage.setItem(itemOf(id), JSON.stringify(kept));
}

/** Those of a match that have not been revoked since. */
export function validPasses({ id, result }: MatchStatus): Pass[] {
  const kept = read(id);
  return (result?.seats ?? []).flatMap(({ pass_generation, removed }, seat) =>
    kept[seat]?.generation === pass_generation && !removed ? kept[seat].pass : [],
  );
}

/** An assignment or a reissue that has had no answer, and the generation of the seat's passes before it. */
interface Unanswered {
  order: "assign" | "reissue";
  player: string;
  generation: number;
}

const unansweredItem = (id: string, seat: number): string => `ironfield-unanswered-${id}-${seat}`;

/** Assigns or reissues a seat, and keeps its new pass. */
export function issuePass(
  match: MatchStatus,
  seat: number,
  order: Unanswered["order"],
  player: string,
): Promise<void> {
  const generation = match.result?.seats[seat]?.pass_generation ?? 0;
  return send(match.id, seat, { order, player, generation });
}

async function send(id: string, seat: number, request: Unanswered): Promise<void> {
  const { order, player, generation } = request;
  const body = {
    ...(player ? { player } : {}),
    ...(order === "reissue" ? { pass_generation: generation } : {}),
  };
  sessionStorage.setItem(unansweredItem(id, seat), JSON.stringify(request));
  try {
    const path = `/v1/matches/${id}/seats/${seat}/${order}`;
    const { status, pass } = await create<{ status: MatchStatus; pass: Pass }>(
      path,
      body,
      `${generation}`,
    );
    keepPasses(status, [pass]);
    sessionStorage.removeItem(unansweredItem(id, seat));
  } catch (error) {
    const isRefused = error instanceof ApiError && error.status >= 400 && error.status < 500;
    if (isRefused) sessionStorage.removeItem(unansweredItem(id, seat));
    throw error;
  }
}

/**
 * Asks again for the pass of each order whose answer was lost, once the status shows that the order was carried
 * out. The request has the same idempotency key, so it changes nothing.
 */
export function useLostPasses(match: MatchStatus): void {
  useEffect(() => {
    for (const [seat, { pass_generation }] of (match.result?.seats ?? []).entries()) {
      const request: Unanswered | null = JSON.parse(
        sessionStorage.getItem(unansweredItem(match.id, seat)) ?? "null",
      );
      // A failure is tried again with the next status.
      if (request && pass_generation === request.generation + 1)
        send(match.id, seat, request).catch(() => {});
    }
  }, [match]);
}
