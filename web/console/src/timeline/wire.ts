// The answer to `GET /v1/matches/{id}/timeline`.

export interface Period {
  from_unix_ms: number;
  until_unix_ms: number;
}

export const lengthMs = (period: Period): number => period.until_unix_ms - period.from_unix_ms;

export interface Timeline {
  standing_since_unix_ms: number | null;
  stalls: Stall[];
  leaders: { node: number; from_unix_ms: number; failover: boolean }[];
  seats: SeatTimeline[];
}

export interface Stall extends Period {
  turn: number;
}

export interface SeatStall extends Stall {
  cause: "room" | "edge" | "player";
}

export interface SeatTimeline {
  minutes: number;
  rough_minutes: number;
  rough_by_servers: number;
  reconnections: number;
  connections: Connection[];
  stalls: SeatStall[];
  spans: Span[];
}

export interface Connection extends Period {
  cell: number;
  edge: number;
  transport: "udp" | "tls" | "websocket" | "tcp";
}

export interface Span extends Period {
  round_trip_ms: number | null;
  round_trip_max_ms: number | null;
  loss_percent: number | null;
  lag_max_turns: number;
  stalls: number;
}
