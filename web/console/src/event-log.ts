// Describes a turn's events in sentences, for the event log beside a match.

import { suspends, type MatchEvent, type Turn } from "ironfield";
import { count, seatList, sentence } from "./format.js";
import type { Tone } from "./parts/basics.js";

export interface Line {
  turn: number;
  tone: Tone;
  text: string;
}

export function linesOf(turn: Turn): Line[] {
  if (suspends(turn))
    return [{ turn: turn.number, tone: "info", text: sentence("the match was suspended") }];
  return turn.items.flatMap((item) => {
    const described = item.kind === "input" ? null : describe(item);
    return described
      ? [{ turn: turn.number, tone: described[0], text: sentence(described[1]) }]
      : [];
  });
}

function describe(event: MatchEvent): [Tone, string] | null {
  switch (event.kind) {
    case "started":
      return ["idle", "the match started"];
    case "joined":
    case "left":
      return ["idle", `seat ${event.seat} ${event.kind}`];
    case "dropped":
      return ["warn", `seat ${event.seat} was dropped`];
    case "assigned":
      return ["info", `seat ${event.seat} has a new player`];
    case "backend_input":
      return ["info", "the backend sent an input"];
    case "lagging":
      return event.seats.length > 0 ? ["warn", `${seatList(event.seats)} lagging`] : null;
    case "paused":
    case "resumed":
      return ["info", `the match was ${event.kind}`];
    case "diverged": {
      const who = event.minority.length > 0 ? seatList(event.minority) : "the seats";
      return ["bad", `${who} diverged at turn ${count(event.turn)}`];
    }
    case "ending":
      return ["idle", `the match ended: ${event.reason}`];
    case "pause_asked":
    case "snapshot_due":
    case "ended":
      return null;
  }
}
