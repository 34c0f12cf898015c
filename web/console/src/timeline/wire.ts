// The answer to `GET /v1/matches/{id}/timeline`.

export interface Period {
  from_unix_ms: number;
  until_unix_ms: number;
}

export const lengthMs = (period: Period): number => period.until_unix_ms - period.from_unix_ms;

export interface Timeline {
  standing_since_unix_ms: number | null;
  findings: Finding[];
  stalls: Stall[];
  leaders: { node: number; from_unix_ms: number; failover: boolean }[];
  seats: SeatTimeline[];
}

export interface Finding {
  kind:
    | "standing_still"
    | "failover"
    | "handover"
    | "slow_hosts"
    | "outage"
    | "record_lost"
    | "edge_stall"
    | "connection_lost"
    | "line_stall"
    | "short_stall"
    | "long_stall"
    | "game_behind"
    | "silent"
    | "long_path"
    | "never_came";
  server_fault: boolean;
  seat: number | null;
  player: string | null;
  from_unix_ms: number | null;
  until_unix_ms: number | null;
  times: number;
  cost_ms: number;
  node: number | null;
  reconnected: boolean;
  dropped_unix_ms: number | null;
  paused: boolean;
  loss_percent: number | null;
  round_trip_ms: number | null;
  lag_ms: number | null;
}

export interface Stall extends Period {
  turn: number;
}

export interface SeatStall extends Stall {
  player: string | null;
  cause: "room" | "edge" | "unknown";
  disconnected: boolean;
}

export interface SeatTimeline {
  players: string[];
  open: boolean;
  round_trip_ms: number | null;
  stall_count: number;
  minutes: number;
  rough_minutes: number;
  rough_by_servers: number;
  reconnections: number;
  connections: Connection[];
  stalls: SeatStall[];
  spans: Span[];
}

export interface Connection extends Period {
  player: string | null;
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
