// The parts of the HTTP API's JSON that the console reads. docs/openapi.json has all of it.

import type { EdgeAddress } from "ironfield";

export const PHASES = [
  "loading",
  "waiting",
  "playing",
  "paused",
  "ending",
  "ended",
  "cut_off",
] as const;
export type Phase = (typeof PHASES)[number];

/** Whether a match will never have another turn, and so has a replay. */
export const isOver = (phase: Phase): boolean => phase === "ended" || phase === "cut_off";

/** Whether a match was ended so as to go on as a fork. Its result decides nothing. */
export const isSuspended = (match: MatchStatus): boolean =>
  match.suspended && match.room.phase === "ended";

export const cellOf = (matchId: string): number => parseInt(matchId.slice(0, 4), 16);
export const groupOf = (matchId: string): string => matchId.slice(4, 16);

export interface MatchStatus {
  id: string;
  label: string;
  spec: {
    seats: number;
    turn_hz: number;
    setup: string;
    spectator_delay_turns: number;
    hash_every_turns: number;
    snapshot_every_turns: number;
  };
  leader: number | null;
  replicas: number[];
  room: {
    phase: Phase;
    turns: number;
    seats: SeatStatus[];
    snapshots: number[];
    divergences: Divergence[];
    /** It is missing if an older server archived the match. */
    postmortems?: { turn: number }[];
    end_reason: string | null;
    final_hashes: [seat: number, hash: string][];
    paused_by: "players" | "official" | "disconnection" | null;
    pause_orders: number;
  };
  /** It is `null` for a match that an older server archived. */
  result: {
    agreement: Agreement | null;
    created_unix_s: number | null;
    started_unix_s: number | null;
    ended_unix_s: number | null;
    seats: SeatResult[];
  } | null;
  held: boolean;
  cut_off: CutOff | null;
  suspended: boolean;
  parent: Relative | null;
  archived_snapshots: { claim: { turn: number } }[];
}

/** A match's parent or one of its forks, and how many turns the two share. */
export interface Relative {
  id: string;
  turns: number;
}

export interface CutOff {
  turns: number;
  reason: "sealed" | "ahead" | "unconfirmed";
  ahead: number[];
  confirming: number[];
}

export type Agreement = "agreed" | "disagreed" | "no_show" | "unconfirmed";

export interface SeatResult {
  player: string | null;
  no_show: boolean;
  finished: boolean;
  /** The game's own bytes, in hexadecimal. */
  outcome: string | null;
  removed: boolean;
  open: boolean;
  pass_generation: number;
  occupants: { player: string | null; from_turn: number | null; exit: string | null }[];
}

export interface SeatStatus {
  presence: "expected" | "connected" | "away" | "dropped" | "left" | "open";
  vacant: boolean;
  lagging: boolean;
  reported_turn: number | null;
}

/** A number in which bit `n` stands for seat `n`, or a list if some seat is above 7. */
export type SeatSet = number | number[];

export interface Divergence {
  turn: number;
  minority: SeatSet;
  hashes: [seat: number, hash: string][];
}

export interface MatchPage {
  matches: MatchStatus[];
  next: string | null;
  unreachable: number[];
  unreachable_cells: number[];
  leaderless_groups: number;
  cells_unconfirmed: boolean;
}

export interface Cluster {
  cell: number;
  cells: number[];
  nodes: NodeStatus[];
  groups: GroupStatus[];
  problems: string[];
  /** The name of each problem. It is empty if an older host has answered. */
  problem_names: string[];
  /** It is `null` if an older host has answered. */
  play: Play | null;
}

export interface Play {
  players: number;
  smooth_share: number | null;
  player_minutes: number;
  rough_minutes: number;
  rough_by_servers: number;
  matches: number;
  matches_standing: number;
  busy_ratio: number | null;
}

export interface NodeStatus {
  info: {
    id: number;
    machine: string;
    zone: string;
    peer_address: string | null;
    api: string | null;
    edge: EdgeAddress;
  };
  state: "ready" | "unready" | "draining" | "unreachable";
  version: { build: string; newest_format: number; format_in_use: number } | null;
  uptime_s: number;
  clients: number;
  rooms_led: number;
  rooms_held: number;
  groups_led: number;
  groups_held: number;
  rss_bytes: number;
  shunned?: boolean;
  // These are counters, which start at zero when the node starts.
  cpu_ms: number;
  turns_saved: number;
  commit_us: number;
  commits: number;
}

export interface GroupStatus {
  id: string;
  leader: number | null;
  term: number;
  replicas: number[];
  rooms: number;
  stalled: boolean;
  behind: number[];
  waiting_for: number[];
}

/** The response to `GET /dev`, a route that only `ironfield dev` has. */
export interface Dev {
  hosts: { id: number; running: boolean }[];
}

export interface SearchPage {
  matches: MatchStatus[];
  next: string | null;
  incomplete_cells: number[];
  cells_unconfirmed: boolean;
}

/** The answer to `GET /v1/key`. */
export interface Key {
  name: string;
  scope: "read-only" | "matchmaker" | "operator";
}
