// Says in words what a timeline shows, and what probably caused it.

import { plural, sum } from "../format.js";
import {
  lengthMs,
  type Connection,
  type Period,
  type SeatTimeline,
  type Timeline,
} from "./wire.js";

export interface Finding {
  cause: "Servers" | "Player's line" | "Player's device";
  words: string;
  /** About how long it kept players waiting, by which the findings are sorted. */
  costMs: number;
}

/** A failover takes no longer than this, unless the match has lost its majority. */
const FAILOVER_MS_MAX = 3000;
const LOSSY_PERCENT = 1;
const SLOW_ROUND_TRIP_MS = 250;
const NOTICED_LAG_MS = 1000;
/** A line is sampled this often, so the signs of a stall may lie this long after it. */
export const SAMPLE_MS = 5000;

export const TRANSPORTS = { udp: "UDP", tls: "TLS", websocket: "WebSocket", tcp: "TCP" };

export const timeOfDay = (unixMs: number): string => new Date(unixMs).toLocaleTimeString("en-GB");

export function duration(ms: number): string {
  if (ms < 1000) return `${Math.round(ms)} ms`;
  if (ms < 10_000) return `${(ms / 1000).toFixed(1)} s`;
  return ms < 600_000 ? `${Math.round(ms / 1000)} s` : `${Math.round(ms / 60_000)} min`;
}

const longest = <T extends Period>(all: T[]) =>
  all.toSorted((a, b) => lengthMs(b) - lengthMs(a))[0];

/** Such as "for 2.0 s at 18:40:02, and 3 more times". */
function extent(worst: Period, times: number): string {
  const more = times > 1 ? `, and at least ${plural(times - 1, "more time")}` : "";
  return `for ${duration(lengthMs(worst))} at ${timeOfDay(worst.from_unix_ms)}${more}`;
}

export function roomFindings({
  standing_since_unix_ms: since,
  stalls,
  leaders,
}: Timeline): Finding[] {
  const findings: Finding[] = [];
  if (since !== null) {
    const words = `The match has stood still since ${timeOfDay(since)}, because its hosts cannot save turns.`;
    findings.push({ cause: "Servers", words, costMs: Number.MAX_VALUE });
  }
  const worst = longest(stalls);
  if (!worst) return findings;
  const isWithin = (at: number) => at >= worst.from_unix_ms && at <= worst.until_unix_ms;
  const changes = leaders.filter((leader) => isWithin(leader.from_unix_ms));
  const next = changes.findLast((leader) => leader.failover) ?? changes.at(-1);
  let why =
    lengthMs(worst) > FAILOVER_MS_MAX
      ? "No host could take over, so probably two of its three hosts were down, cut off or stuck on their disks."
      : "Its leader stayed, so hosts that were briefly down, a slow disk, a busy processor or the network between hosts held it up.";
  if (next && !next.failover) why = `It was being handed over to host ${next.node}.`;
  else if (next && lengthMs(worst) <= FAILOVER_MS_MAX)
    why = `Its leader was lost, and host ${next.node} took over.`;
  else if (next)
    why = `It had no leader until host ${next.node} took over, so probably two of its three hosts were down or cut off.`;
  const words = `The whole match froze ${extent(worst, stalls.length)}. ${why}`;
  return [...findings, { cause: "Servers", words, costMs: sum(stalls.map(lengthMs)) }];
}

export function seatFindings(who: string, seat: SeatTimeline, periodMs: number): Finding[] {
  const own = ownStalls(who, seat, periodMs);
  const lag = own?.cause === "Player's device" ? undefined : lagging(who, seat, periodMs);
  return [edgeStalls(who, seat), own, lag, longPath(who, seat)].filter((it) => it !== undefined);
}

function connectionAt(seat: SeatTimeline, unixMs: number): Connection | undefined {
  return seat.connections.findLast((it) => it.from_unix_ms <= unixMs);
}

function edgeStalls(who: string, seat: SeatTimeline): Finding | undefined {
  const stalls = seat.stalls.filter((it) => it.cause === "edge");
  const worst = longest(stalls);
  if (!worst) return;
  const edge = connectionAt(seat, worst.from_unix_ms)?.edge;
  const where = edge === undefined ? "their edge" : `their edge, node ${edge},`;
  const words = `${who} waited ${extent(worst, stalls.length)}. The match went on, but ${where} was slow or failed.`;
  return { cause: "Servers", words, costMs: sum(stalls.map(lengthMs)) };
}

/** The spans that may bear the signs of this stall. */
function spansAround(seat: SeatTimeline, stall: Period) {
  return seat.spans.filter(
    (it) =>
      it.until_unix_ms > stall.from_unix_ms && it.from_unix_ms <= stall.until_unix_ms + SAMPLE_MS,
  );
}

function ownStalls(who: string, seat: SeatTimeline, periodMs: number): Finding | undefined {
  const stalls = seat.stalls.filter((it) => it.cause === "player");
  const worst = longest(stalls);
  if (!worst) return;
  const near = spansAround(seat, worst);
  const loss = Math.max(0, ...near.map((it) => it.loss_percent ?? 0));
  const peakMs = Math.max(0, ...near.map((it) => it.round_trip_max_ms ?? 0));
  const usualMs = usualRoundTripMs(seat) ?? 0;
  const lagMs = periodMs * Math.max(0, ...near.map((it) => it.lag_max_turns));
  const [before, after] = [worst.from_unix_ms, worst.until_unix_ms + 1000].map((at) =>
    connectionAt(seat, at),
  );
  const found = (cause: Finding["cause"], why: string): Finding => {
    const words = `${who} waited ${extent(worst, stalls.length)}. The servers were on time${why}.`;
    return { cause, words, costMs: sum(stalls.map(lengthMs)) };
  };
  const signs = before === after ? [] : ["their connection broke and had to be made again"];
  if (loss >= LOSSY_PERCENT) {
    const over = before ? ` over ${TRANSPORTS[before.transport]}` : "";
    signs.push(`their line lost ${Math.round(loss)}% of its packets${over}`);
  } else if (peakMs > 2 * usualMs + 50) {
    signs.push(`their round trip rose from ${usualMs} to ${peakMs} ms`);
  }
  if (signs.length > 0) return found("Player's line", `, but ${signs.join(", and ")}`);
  const sign =
    lagMs >= NOTICED_LAG_MS ? `. The game fell ${duration(lagMs)} behind, so it` : ", so the game";
  return found("Player's device", ` and the line shows no trouble${sign} probably hung`);
}

/** A game that gets no turns falls behind too, so only lag away from its stalls counts. */
function lagging(who: string, seat: SeatTimeline, periodMs: number): Finding | undefined {
  const explained = seat.stalls.flatMap((stall) =>
    lengthMs(stall) >= NOTICED_LAG_MS ? spansAround(seat, stall) : [],
  );
  const others = seat.spans.filter((it) => !explained.includes(it));
  const worst = others.sort((a, b) => b.lag_max_turns - a.lag_max_turns)[0];
  const costMs = periodMs * (worst?.lag_max_turns ?? 0);
  if (!worst || costMs < NOTICED_LAG_MS) return;
  const words = `${who} got turns faster than their game played them, and was ${duration(costMs)} behind at about ${timeOfDay(worst.from_unix_ms)}.`;
  return { cause: "Player's device", words, costMs };
}

function longPath(who: string, seat: SeatTimeline): Finding | undefined {
  const costMs = usualRoundTripMs(seat) ?? 0;
  if (costMs < SLOW_ROUND_TRIP_MS) return;
  const words = `${who} had a round trip of ${costMs} ms, which delayed each of their commands.`;
  return { cause: "Player's line", words, costMs };
}

/** The median over the seat's spans. */
export function usualRoundTripMs(seat: SeatTimeline): number | undefined {
  const all = seat.spans.flatMap((it) => it.round_trip_ms ?? []).sort((a, b) => a - b);
  return all[(all.length - 1) >> 1];
}
