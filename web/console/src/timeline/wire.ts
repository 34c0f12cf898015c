// The answer to `GET /v1/matches/{id}/timeline`.

export type { Finding, SeatStall, SeatTimeline, Timeline } from "../schemas.js";
export type {
  RoomStall as Stall,
  SeatConnection as Connection,
  SeatSpan as Span,
} from "../schemas.js";

export interface Period {
  from_unix_ms: number;
  until_unix_ms: number;
}

export const lengthMs = (period: Period): number => period.until_unix_ms - period.from_unix_ms;
