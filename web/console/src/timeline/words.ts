// Puts a timeline's findings into words. The server has worked out each one's cause and player.

import { duration, plural, timeOfDay } from "../format.js";
import type { Finding } from "./wire.js";

export const TRANSPORTS = { udp: "UDP", tls: "TLS", websocket: "WebSocket", tcp: "TCP" };

/** After a quicker failover the next turn is on time, and only connections were lost. */
const FREEZE_MS_MIN = 250;

/** What the servers can say of their own part. */
function ourPart({ server_fault: isOurs }: Finding): string {
  if (isOurs) return "A server failed at that moment.";
  return "The servers recorded no fault that explains it.";
}

/** Such as "for 2.0 s at 18:40:02, and at least 3 more times". */
function extent({ from_unix_ms: from, until_unix_ms: until, times }: Finding): string {
  const more = times > 1 ? `, and at least ${plural(times - 1, "more time")}` : "";
  if (from === null) return `before this timeline begins${more}`;
  return `${until === null ? "" : `for ${duration(until - from)} `}at ${timeOfDay(from)}${more}`;
}

function signs({ loss_percent: loss, round_trip_ms: roundTripMs }: Finding): string {
  if (loss !== null) return ` ${Math.round(loss)}% of the packets to them were lost.`;
  return roundTripMs === null ? "" : ` Their round trip rose to ${roundTripMs} ms.`;
}

function absence(who: string, it: Finding): string {
  const { reconnected, dropped_unix_ms: dropped, paused } = it;
  return [
    `${who} lost their connection ${extent(it)}.`,
    ` ${ourPart(it)}`,
    signs(it),
    paused ? " The match paused for them." : "",
    dropped === null ? " They were not dropped" : ` They were dropped at ${timeOfDay(dropped)}`,
    reconnected ? ", and they came back." : ", and they have not come back.",
  ].join("");
}

export function inWords(it: Finding): string {
  const who = it.player === null ? `Seat ${it.seat}` : `${it.player} (seat ${it.seat})`;
  const isBrief = it.until_unix_ms! - it.from_unix_ms! < FREEZE_MS_MIN;
  const froze = `${isBrief ? "Players were interrupted" : "The whole match froze"} ${extent(it)}.`;
  const waited = `${who} waited ${extent(it)}.`;
  switch (it.kind) {
    case "standing_still":
      return `The match has stood still since ${timeOfDay(it.from_unix_ms!)}, because its hosts cannot save turns.`;
    case "failover":
      return `${froze} Its leader was lost, and host ${it.node} took over.`;
    case "handover":
      return `${froze} It was being handed over to host ${it.node}.`;
    case "slow_hosts":
      return `${froze} Its leader stayed, so hosts that were briefly down, a slow disk, a busy processor or the network between hosts held it up.`;
    case "outage":
      return `${froze} Probably at least two of its three hosts were down, cut off or stuck on their disks.${it.node === null ? "" : ` Host ${it.node} then took over.`}`;
    case "record_lost":
      return `All the match's hosts had stopped before ${timeOfDay(it.until_unix_ms!)}, so what they had measured until then is lost.`;
    case "edge_stall":
      return `${waited} The match went on, but their edge${it.node === null ? "" : `, node ${it.node},`} was slow or failed.`;
    case "connection_lost":
      return absence(who, it);
    case "line_stall":
      return `${waited} ${ourPart(it)}${signs(it)}`;
    case "short_stall":
      return `${waited} ${ourPart(it)} A lost packet or a slow frame would explain it.`;
    case "long_stall":
      return `${waited} ${ourPart(it)}${signs(it)}`;
    case "game_behind":
      return `The game of ${who} fell ${duration(it.lag_ms!)} behind ${extent({ ...it, until_unix_ms: null })}. It had got more turns than it had played.`;
    case "silent":
      return `${who} sent no hashes ${extent(it)}, though their connection was open. A hung game or a dead line would explain it.`;
    case "long_path":
      return `${who} had a round trip of ${it.round_trip_ms} ms, which delayed each of their commands.`;
    case "never_came":
      if (it.from_unix_ms === null) return `${who} never came.`;
      return `${who} connected at ${timeOfDay(it.from_unix_ms)}, but their game was never ready to play.`;
    default:
      // A host of a later release has answered.
      return `${it.seat === null ? "The match" : who}: ${it.kind}.`;
  }
}
