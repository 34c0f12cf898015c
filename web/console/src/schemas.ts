// Generated from docs/openapi.json. To update it, run `npm run build` in web/.

/**
 * Whether the seats of an ended match say the same. If several apply, the first one counts.
 * - `disagreed` Two seats that played gave different outcomes, or different final hashes.
 * - `no_show` Some seat was never in play, and no official had removed it.
 * - `agreed` At least two seats gave an outcome that no turn after `Ending` can have led to, and every seat that was in play at the end gave one too.
 * - `unconfirmed` Nobody disputes anything, but too few seats gave an outcome.
 *
 * This interface was referenced by `Schemas`'s JSON-Schema
 * via the `definition` "Agreement".
 */
export type Agreement = "disagreed" | "no_show" | "agreed" | "unconfirmed";
/**
 * A set of a match's seats. In JSON it is a number in which bit n is seat n, or a list of the seats if one is above 7.
 *
 * This interface was referenced by `Schemas`'s JSON-Schema
 * via the `definition` "SeatSet".
 */
export type SeatSet = number | number[];
/**
 * The BLAKE3 of a snapshot's canonical, uncompressed bytes.
 *
 * This interface was referenced by `Schemas`'s JSON-Schema
 * via the `definition` "Digest".
 */
export type Digest = string;
/**
 * A game's own hash of its state. The server only compares these.
 *
 * This interface was referenced by `Schemas`'s JSON-Schema
 * via the `definition` "StateHash".
 */
export type StateHash = string;
/**
 * A turn's link in the hash chain. It ties the turn to every turn before it, and to the match's seed.
 *
 * This interface was referenced by `Schemas`'s JSON-Schema
 * via the `definition` "Link".
 */
export type Link = string;
/**
 * The id of a match. It holds the match's cell, its group and a random part, so the id alone leads to the room and no directory of matches is needed.
 *
 * This interface was referenced by `Schemas`'s JSON-Schema
 * via the `definition` "MatchId".
 */
export type MatchId = string;
/**
 * Why a match was cut off.
 * - `sealed` An operator gave up disks that may have held later turns.
 * - `ahead` While the match was held, a seat or a gateway had more turns than the hosts.
 * - `unconfirmed` The match was held for ten minutes, and no seat confirmed its turns.
 *
 * This interface was referenced by `Schemas`'s JSON-Schema
 * via the `definition` "CutOffReason".
 */
export type CutOffReason = "sealed" | "ahead" | "unconfirmed";
/**
 * How a player came to lose its seat to another.
 * - `left` It left.
 * - `dropped` It was dropped, and the seat was assigned before it came back.
 * - `removed` An official removed it.
 * - `substituted` An official reissued the seat to a substitute, which no turn shows.
 *
 * This interface was referenced by `Schemas`'s JSON-Schema
 * via the `definition` "Exit".
 */
export type Exit = "left" | "dropped" | "removed" | "substituted";
/**
 * A game's own description of how a match ended, such as the winner and the score. The server only compares outcomes, so every honest player must produce the same bytes: "seat 1 won", and not "I won". It is a hexadecimal string in JSON.
 *
 * This interface was referenced by `Schemas`'s JSON-Schema
 * via the `definition` "Outcome".
 */
export type Outcome = string;
/**
 * Why a match ended.
 * - `requested` The matchmaker ended it.
 * - `finished` Its players said that the game is over, or all left.
 * - `abandoned` Every player was away for `abandon_after_s`.
 *
 * This interface was referenced by `Schemas`'s JSON-Schema
 * via the `definition` "EndReason".
 */
export type EndReason = "requested" | "finished" | "abandoned";
/**
 * Why a match is paused.
 * - `players` Its players all asked for a pause.
 * - `official` An official paused it.
 * - `disconnection` It is waiting for a player, as its `disconnect_pause_s` allows.
 *
 * This interface was referenced by `Schemas`'s JSON-Schema
 * via the `definition` "PauseCause".
 */
export type PauseCause = "players" | "official" | "disconnection";
/**
 * The stages of a match.
 * - `loading` The match was created from a recorded log, which is still being saved.
 * - `waiting` The match is waiting for its players, and has no new turns yet.
 * - `playing` Turns are closing at the match's rate.
 * - `paused` No turns close until the pause is over.
 * - `ending` The match takes no more inputs, and is waiting for the players' final hashes.
 * - `ended` The last turn is saved.
 * - `cut_off` The match may have lost a saved turn, so it has stopped for good, with no result. It can go on as a new match, from its replay.
 *
 * This interface was referenced by `Schemas`'s JSON-Schema
 * via the `definition` "Phase".
 */
export type Phase = "loading" | "waiting" | "playing" | "paused" | "ending" | "ended" | "cut_off";
/**
 * Whether a seat's player is in the match.
 * - `expected` The player has never connected.
 * - `connected` The player has a connection, or lost it only a moment ago.
 * - `away` The player has lost its connection, but has not been dropped yet.
 * - `dropped` The player has been away for `drop_after_s`. It may still come back.
 * - `left` The player has gone for good.
 * - `open` The seat has no player until the backend assigns one.
 *
 * This interface was referenced by `Schemas`'s JSON-Schema
 * via the `definition` "Presence".
 */
export type Presence = "expected" | "connected" | "away" | "dropped" | "left" | "open";
/**
 * Where a seat's stall arose.
 * - `room` The whole match waited.
 * - `edge` The player's edge was late, or failed.
 * - `player` The servers were on time, so it was the player's line or device.
 *
 * This interface was referenced by `Schemas`'s JSON-Schema
 * via the `definition` "Cause".
 */
export type Cause = "room" | "edge" | "player";
/**
 * The id of a Raft group: a set of rooms that share three replicas. No cell uses one twice.
 *
 * This interface was referenced by `Schemas`'s JSON-Schema
 * via the `definition` "GroupId".
 */
export type GroupId = string;
/**
 * Whether a node can serve.
 * - `ready` The node is serving.
 * - `unready` The node is running, but is cut off from its cell or unable to save.
 * - `draining` The node is handing its work to others before it stops.
 * - `unreachable` The node does not answer.
 *
 * This interface was referenced by `Schemas`'s JSON-Schema
 * via the `definition` "NodeState".
 */
export type NodeState = "ready" | "unready" | "draining" | "unreachable";
/**
 * The state of a `Decommission`.
 * - `in_service` Nobody has asked for it, or that has been taken back.
 * - `leaving` The cell will remove the host as soon as it can do without it.
 * - `removed` The host is no member any more, and its id is free.
 *
 * This interface was referenced by `Schemas`'s JSON-Schema
 * via the `definition` "DecommissionState".
 */
export type DecommissionState = "in_service" | "leaving" | "removed";
/**
 * One event of the results feed. Each is delivered at least once, so a reader must deduplicate.
 *
 * This interface was referenced by `Schemas`'s JSON-Schema
 * via the `definition` "FeedEvent".
 */
export type FeedEvent =
  | {
      kind: "result";
      status: MatchStatus;
    }
  | {
      divergence: Divergence;
      kind: "divergence";
      /**
       * The matchmaker's own name for the match.
       */
      label: string;
      match_id: MatchId;
    }
  | {
      kind: "cut_off";
      status: MatchStatus;
    };
/**
 * The kinds of `Problem`. Each has one HTTP status.
 * - `bad_request` 400: the request is not valid.
 * - `unauthorized` 401: the request has no valid API key. 403: the scope of its key is too narrow.
 * - `not_found` 404: there is no such route, match or node.
 * - `conflict` 409: the match is not in a state for that, or an idempotency key was used for another request.
 * - `too_large` 413: the request's body is too large.
 * - `overloaded` 503: the cluster has no capacity for more just now.
 * - `unavailable` 503: the node that could answer cannot be reached. It is safe to ask again.
 *
 * This interface was referenced by `Schemas`'s JSON-Schema
 * via the `definition` "ProblemCode".
 */
export type ProblemCode =
  "bad_request" | "unauthorized" | "not_found" | "conflict" | "too_large" | "overloaded" | "unavailable";
/**
 * What carries a client's connection.
 * - `udp` Encrypted UDP.
 * - `tls` TLS over TCP.
 * - `websocket` A WebSocket, encrypted or not.
 * - `tcp` Unencrypted TCP.
 * - `webtransport` A WebSocket whose turns and inputs also travel in WebTransport datagrams.
 *
 * This interface was referenced by `Schemas`'s JSON-Schema
 * via the `definition` "Transport".
 */
export type Transport = "udp" | "tls" | "websocket" | "tcp" | "webtransport";

export interface Schemas {
  [k: string]: unknown;
}
/**
 * The body of `POST /v1/nodes`.
 *
 * This interface was referenced by `Schemas`'s JSON-Schema
 * via the `definition` "AddNode".
 */
export interface AddNode {
  /**
   * The base URL of the new node's API.
   */
  api: string;
}
/**
 * A snapshot whose bytes are in the archive, and which still has its backing.
 *
 * This interface was referenced by `Schemas`'s JSON-Schema
 * via the `definition` "ArchivedSnapshot".
 */
export interface ArchivedSnapshot {
  against: SeatSet;
  backers: SeatSet;
  claim: SnapshotClaim;
  dissenters: SeatSet;
  link: Link;
}
/**
 * What one seat says about its game's state after a turn. It is that seat's vote on a snapshot.
 *
 * This interface was referenced by `Schemas`'s JSON-Schema
 * via the `definition` "SnapshotClaim".
 */
export interface SnapshotClaim {
  digest: Digest;
  hash: StateHash;
  /**
   * The state's length before compression.
   */
  len: number;
  /**
   * The turn that the game had just played.
   */
  turn: number;
}
/**
 * The body of `POST /v1/matches/{id}/seats/{seat}/assign`.
 *
 * This interface was referenced by `Schemas`'s JSON-Schema
 * via the `definition` "AssignRequest".
 */
export interface AssignRequest {
  /**
   * Up to 1,024 bytes that every client gets with `Assigned`, in hexadecimal.
   */
  data?: string | null;
  /**
   * If this is given, the order is carried out only while the result shows the same for the seat.
   */
  pass_generation?: number | null;
  /**
   * The id of the new player. A match that names its players needs one. The limit counts bytes of UTF-8.
   */
  player?: string | null;
  /**
   * For how many seconds the new pass can be used to connect.
   */
  ticket_ttl_s?: number | null;
}
/**
 * The answer to an `AssignRequest`.
 *
 * This interface was referenced by `Schemas`'s JSON-Schema
 * via the `definition` "Assigned".
 */
export interface Assigned {
  pass: Pass;
  status: MatchStatus;
  /**
   * The turn that holds `Assigned`, or will.
   */
  turn: number;
}
/**
 * Everything that a game client needs in order to join a match. The matchmaker hands it to the client unchanged.
 *
 * This interface was referenced by `Schemas`'s JSON-Schema
 * via the `definition` "Pass".
 */
export interface Pass {
  /**
   * In a pass for a broadcast, which lists no edges, the URLs of the caches to try, best first.
   */
  caches?: string[];
  /**
   * The edges to try, best first. Any of them can serve the match.
   */
  edges: EdgeAddress[];
  match_id: MatchId;
  /**
   * The player's seat, or `null` for a spectator.
   */
  seat: number | null;
  /**
   * The secret that the client shows to an edge.
   */
  ticket: string;
}
/**
 * Where clients reach one edge. An address is `null` if the edge does not offer that transport.
 *
 * This interface was referenced by `Schemas`'s JSON-Schema
 * via the `definition` "EdgeAddress".
 */
export interface EdgeAddress {
  /**
   * The node that the edge runs on.
   */
  node: number;
  /**
   * The `host:port` for unencrypted TCP.
   */
  tcp: string | null;
  /**
   * The `host:port` for TLS.
   */
  tls: string | null;
  /**
   * The `host:port` for the encrypted UDP transport.
   */
  udp: string | null;
  /**
   * The `ws://` or `wss://` URL for WebSocket.
   */
  websocket: string | null;
}
/**
 * A match as the API shows it: the answer to `GET /v1/matches/{id}`.
 *
 * This interface was referenced by `Schemas`'s JSON-Schema
 * via the `definition` "MatchStatus".
 */
export interface MatchStatus {
  /**
   * The snapshots that a fork can start from though no player has them any more, oldest first.
   */
  archived_snapshots: ArchivedSnapshot[];
  /**
   * Where and why the match was cut off, if it was. Its phase is then `cut_off`.
   */
  cut_off: CutOff | null;
  /**
   * Whether the match closes no turn until its players have confirmed its log, as after a power cut. Orders get a 503 meanwhile.
   */
  held: boolean;
  id: MatchId;
  /**
   * The matchmaker's own name for the match, or empty.
   */
  label: string;
  /**
   * The host that leads the match, or `null` once the match is only in the archive.
   */
  leader: number | null;
  /**
   * The match that this one was forked from.
   */
  parent: Relative | null;
  policy: Policy;
  /**
   * The hosts that hold a copy of the match.
   *
   * Items: The id of a host or gateway. It is unique in the cluster, and never 0.
   */
  replicas: number[];
  /**
   * The players, times and outcomes so far. It is `null` if an older server wrote this status.
   */
  result: MatchResult | null;
  room: RoomStatus;
  spec: MatchSpec;
  /**
   * Whether the backend has suspended the match, so that its result decides nothing.
   */
  suspended: boolean;
  /**
   * Whether some of the match's earlier turns are damaged or missing on every running host. If so, it has no replay.
   */
  turns_lost: boolean;
}
/**
 * Where and why a match was cut off. It may have lost a saved turn, so it has stopped for good, with no result. To go on, fork it.
 *
 * This interface was referenced by `Schemas`'s JSON-Schema
 * via the `definition` "CutOff".
 */
export interface CutOff {
  /**
   * The seats that claimed to have had more turns than were kept. The server cannot check a claim.
   *
   * Items: A player's place in a match, from 0.
   */
  ahead: number[];
  /**
   * The seats that came back at, or just before, the last turn that was kept.
   *
   * Items: A player's place in a match, from 0.
   */
  confirming: number[];
  reason: CutOffReason;
  /**
   * How many turns were kept. Players may have had more.
   */
  turns: number;
}
/**
 * The match that another was forked from, or one that was forked from it.
 *
 * This interface was referenced by `Schemas`'s JSON-Schema
 * via the `definition` "Relative".
 */
export interface Relative {
  id: MatchId;
  /**
   * How many turns the two matches share.
   */
  turns: number;
}
/**
 * How a match treats players who do not come, do not stay or do not finish.
 *
 * This interface was referenced by `Schemas`'s JSON-Schema
 * via the `definition` "Policy".
 */
export interface Policy {
  /**
   * The total time for which the match pauses to wait for one seat that has lost its connection or fallen silent. With 0 it never does.
   */
  disconnect_pause_s?: number;
  /**
   * Whether the match ends at `start_timeout_s` if a seat is missing, instead of starting.
   */
  end_on_no_show?: boolean;
  /**
   * How long the match goes on, pauses apart, for seats that play on after others have given an outcome. `docs/season.md` says how many must have.
   */
  finish_timeout_s?: number;
}
/**
 * What a match's status, the results feed and a replay say about how the match went. The times are seconds since 1970, by the clock of the host that led the match at that moment.
 *
 * This interface was referenced by `Schemas`'s JSON-Schema
 * via the `definition` "MatchResult".
 */
export interface MatchResult {
  /**
   * Whether the seats say the same. It is `null` until the match has ended.
   */
  agreement: Agreement | null;
  /**
   * When the match was created.
   */
  created_unix_s: number | null;
  /**
   * When play stopped.
   */
  ended_unix_s: number | null;
  /**
   * One entry for each seat, in order.
   */
  seats: SeatResult[];
  /**
   * When play began.
   */
  started_unix_s: number | null;
}
/**
 * One seat's part of a `MatchResult`.
 *
 * This interface was referenced by `Schemas`'s JSON-Schema
 * via the `definition` "SeatResult".
 */
export interface SeatResult {
  /**
   * Whether the seat has said that the game is over.
   */
  finished: boolean;
  /**
   * Whether the match has started, and the seat's player has had time to come and has never been in play.
   */
  no_show: boolean;
  /**
   * If the seat has been assigned or has had a substitute, everybody who has had it, in order. The other fields are about the last of them.
   */
  occupants: Occupant[];
  /**
   * Whether the seat has never had a player.
   */
  open: boolean;
  /**
   * What the seat says that the outcome was.
   */
  outcome: Outcome | null;
  /**
   * How many times an official has revoked the seat's passes, by reissuing or removing it.
   */
  pass_generation: number;
  /**
   * The backend's id for the seat's player, if it gave one.
   */
  player: string | null;
  /**
   * Whether an official removed the seat from the match.
   */
  removed: boolean;
  /**
   * How many turns the match had when the seat gave its outcome. The outcome is true only if those turns decide the game.
   */
  turns_at_outcome: number | null;
}
/**
 * One of the players who have had a seat.
 *
 * This interface was referenced by `Schemas`'s JSON-Schema
 * via the `definition` "Occupant".
 */
export interface Occupant {
  /**
   * How the player came to lose the seat, or `null` for the last occupant.
   */
  exit: Exit | null;
  /**
   * The first turn in which the seat was this player's, or `null` if the match was created so. The seat is the next occupant's from that one's `from_turn`.
   */
  from_turn: number | null;
  /**
   * Whether the player was a no-show.
   */
  no_show: boolean;
  /**
   * The backend's id for the player, if it gave one.
   */
  player: string | null;
}
/**
 * The part of a match's status that follows from its saved turns.
 *
 * This interface was referenced by `Schemas`'s JSON-Schema
 * via the `definition` "RoomStatus".
 */
export interface RoomStatus {
  /**
   * The first few divergences. The replay has all of them.
   */
  divergences: Divergence[];
  /**
   * Why the match ended, once it has begun to end.
   */
  end_reason: EndReason | null;
  /**
   * Each seat's hash after the turn that holds `Ending`. It is empty until the match has ended.
   */
  final_hashes: [number, StateHash][];
  /**
   * Whether clients of protocol version 1 are refused, since they could not read the match's turns.
   */
  needs_version_2: boolean;
  /**
   * How many orders to pause or resume the match has had.
   */
  pause_orders: number;
  /**
   * Why the match is paused, while it is.
   */
  paused_by: PauseCause | null;
  phase: Phase;
  /**
   * The divergences of which the room collects parts and states.
   */
  postmortems: Postmortem[];
  remarks: Remarks;
  /**
   * One entry for each seat, in order.
   */
  seats: SeatStatus[];
  /**
   * The turns of the newest snapshots that won their vote.
   */
  snapshots: number[];
  /**
   * How many turns are saved.
   */
  turns: number;
}
/**
 * A turn after which the seats reported different hashes.
 *
 * This interface was referenced by `Schemas`'s JSON-Schema
 * via the `definition` "Divergence".
 */
export interface Divergence {
  /**
   * The hashes that were reported. A seat that reported two may appear twice.
   */
  hashes: [number, StateHash][];
  minority: SeatSet;
  /**
   * That turn.
   */
  turn: number;
}
/**
 * A divergence of which the room collects evidence: each side's parts, and each side's state.
 *
 * This interface was referenced by `Schemas`'s JSON-Schema
 * via the `definition` "Postmortem".
 */
export interface Postmortem {
  /**
   * The largest few sides.
   */
  sides: Side[];
  /**
   * The later turn that the states are of, if the room could ask for any.
   */
  state_turn: number | null;
  /**
   * The turn after which the hashes differed. The parts are of this turn.
   */
  turn: number;
}
/**
 * The seats that gave one hash in a divergence.
 *
 * This interface was referenced by `Schemas`'s JSON-Schema
 * via the `definition` "Side".
 */
export interface Side {
  hash: StateHash;
  seats: SeatSet;
}
/**
 * What a referee needs to know about a match, and can see in neither its turns nor its result. A replay of version 2 has it too.
 *
 * This interface was referenced by `Schemas`'s JSON-Schema
 * via the `definition` "Remarks".
 */
export interface Remarks {
  /**
   * For each occupant whose seat was reissued, that seat and how many turns the match had when it last was. Its hashes of those turns, since the seat was assigned, may be another player's.
   */
  reissued_at: [number, number][];
  /**
   * Once the match has ended, the snapshots that a player may have loaded on others' word alone.
   */
  snapshots: WonSnapshot[];
}
/**
 * A snapshot that has won its vote.
 *
 * This interface was referenced by `Schemas`'s JSON-Schema
 * via the `definition` "WonSnapshot".
 */
export interface WonSnapshot {
  hash: StateHash;
  seats: SeatSet;
  /**
   * It is the state after this turn.
   */
  turn: number;
}
/**
 * One seat of a match's status.
 *
 * This interface was referenced by `Schemas`'s JSON-Schema
 * via the `definition` "SeatStatus".
 */
export interface SeatStatus {
  /**
   * Whether the seat is in play, but away or far behind.
   */
  lagging: boolean;
  presence: Presence;
  /**
   * The newest turn that the seat has reported a hash for.
   */
  reported_turn: number | null;
  /**
   * Whether the seat is open, or its player has left, been removed or been dropped. Only such a seat can be assigned.
   */
  vacant: boolean;
}
/**
 * A match's settings, fixed when it is created.
 *
 * This interface was referenced by `Schemas`'s JSON-Schema
 * via the `definition` "MatchSpec".
 */
export interface MatchSpec {
  /**
   * The match ends once every seat has been away this long.
   */
  abandon_after_s: number;
  /**
   * A seat that has been away this long is dropped. It may still rejoin.
   */
  drop_after_s: number;
  /**
   * Players report their state hash after each turn whose number is a multiple of this.
   */
  hash_every_turns: number;
  /**
   * The total time that the players may keep the match paused.
   */
  pause_limit_s: number;
  /**
   * The rate at which a seat's inputs go into turns. Inputs beyond that rate wait, in order. The default is 16384, or 524288 divided by `seats` if that is less.
   */
  seat_bytes_per_s: number;
  /**
   * How many players the match has. A cell that still uses format 1 takes only 2 to 8.
   */
  seats: number;
  /**
   * The seed for the game's random numbers. JavaScript's `JSON.parse` rounds one above 2^53. If a request leaves it out, the server draws one below that.
   */
  seed: number;
  /**
   * The game's own description of the match. The server only passes it on. Its limit counts bytes of UTF-8.
   */
  setup: string;
  /**
   * The largest game state that can be a snapshot.
   */
  snapshot_bytes_max: number;
  /**
   * How often players are asked to vouch for a snapshot, or 0 for never.
   */
  snapshot_every_turns: number;
  /**
   * How many turns behind the players the spectators are kept.
   */
  spectator_delay_turns: number;
  /**
   * The match starts this long after it was created, even if someone is missing.
   */
  start_timeout_s: number;
  /**
   * How many turns close each second.
   */
  turn_hz: number;
}
/**
 * The body of `POST /v1/matches/{id}/broadcast`.
 *
 * This interface was referenced by `Schemas`'s JSON-Schema
 * via the `definition` "BroadcastRequest".
 */
export interface BroadcastRequest {
  /**
   * The URLs of the caches in front of the API, best first.
   *
   * @minItems 1
   * @maxItems 16
   */
  caches: [string, ...string[]];
  /**
   * The pass lasts for between three quarters of this and all of it.
   */
  ticket_ttl_s?: number | null;
}
/**
 * What a cell carries, and what more it would admit.
 *
 * This interface was referenced by `Schemas`'s JSON-Schema
 * via the `definition` "CellLoad".
 */
export interface CellLoad {
  /**
   * The share of its scarcest processor time that would be in use without its largest machine or zone. It is the metric `ironfield_cell_busy_ratio`. New matches stop at 0.8.
   */
  busy_ratio: number;
  /**
   * The matches on its replicas.
   */
  matches: number;
  /**
   * How many more those have room for.
   */
  matches_free: number | null;
  /**
   * The seats of its live matches.
   */
  seats: number;
  /**
   * How many more its edges and processors have room for, at the default rate of turns.
   */
  seats_free: number | null;
}
/**
 * One cell's health and room.
 *
 * This interface was referenced by `Schemas`'s JSON-Schema
 * via the `definition` "CellSummary".
 */
export interface CellSummary {
  /**
   * The cell's number.
   */
  cell: number;
  /**
   * Whether an operator has closed it to new matches.
   */
  closed: boolean;
  /**
   * The same for its gateways.
   */
  gateways: number;
  /**
   * How many hosts it has, or 0 if it did not answer.
   */
  hosts: number;
  /**
   * As in a `Cluster`.
   */
  key_digests: {
    [k: string]: string;
  };
  /**
   * What it carries and could still take, if all its nodes have said.
   */
  load: CellLoad | null;
  /**
   * The stable name of each of those.
   */
  problem_names: string[];
  /**
   * As in a `Cluster`. A cell that did not answer has one.
   */
  problems: string[];
  /**
   * Whether one of its hosts answered.
   */
  reachable: boolean;
  /**
   * Its region, if it has one.
   */
  region: string | null;
}
/**
 * Every cell that is not retired.
 *
 * This interface was referenced by `Schemas`'s JSON-Schema
 * via the `definition` "Cells".
 */
export interface Cells {
  /**
   * The cells, in order.
   */
  cells: CellSummary[];
}
/**
 * One cell, as its nodes see it: the answer to `GET /v1/cluster`.
 *
 * This interface was referenced by `Schemas`'s JSON-Schema
 * via the `definition` "Cluster".
 */
export interface Cluster {
  /**
   * The cell that is described.
   */
  cell: number;
  /**
   * Every cell of the cluster.
   *
   * Items: The id of a cell: a set of hosts and gateways that talk to each other.
   */
  cells: number[];
  /**
   * The cell's Raft groups.
   */
  groups: GroupStatus[];
  /**
   * For each kind of key, a digest of those that the answering host accepts and uses.
   */
  key_digests: {
    [k: string]: string;
  };
  /**
   * The cell's hosts and gateways.
   */
  nodes: NodeStatus[];
  /**
   * How the cell's players are doing, or `null` if an older host has answered.
   */
  play: Play | null;
  /**
   * The stable name of each of those, in order, under which the runbook has its remedy. It is empty if an older host has answered.
   */
  problem_names: string[];
  /**
   * What an operator should know, in sentences. It is empty only if it is safe to take one more host away.
   */
  problems: string[];
}
/**
 * One Raft group of a `Cluster`.
 *
 * This interface was referenced by `Schemas`'s JSON-Schema
 * via the `definition` "GroupStatus".
 */
export interface GroupStatus {
  /**
   * The replicas that are unreachable or still catching up.
   *
   * Items: The id of a host or gateway. It is unique in the cluster, and never 0.
   */
  behind: number[];
  id: GroupId;
  /**
   * The host that leads the group, if any does.
   */
  leader: number | null;
  /**
   * The hosts that hold a copy of the group.
   *
   * Items: The id of a host or gateway. It is unique in the cluster, and never 0.
   */
  replicas: number[];
  /**
   * How many matches the group holds.
   */
  rooms: number;
  /**
   * Whether the group's matches stand still, because it has no leader or one that cannot save turns.
   */
  stalled: boolean;
  /**
   * If the group may have lost a saved turn, the matches that `accept-damage` would cut off.
   */
  stopped: MatchId[] | null;
  /**
   * The group's Raft term.
   */
  term: number;
  /**
   * The replicas that a restarted replica must hear from before the group can go on.
   *
   * Items: The id of a host or gateway. It is unique in the cluster, and never 0.
   */
  waiting_for: number[];
}
/**
 * One host or gateway of a `Cluster`. It is also the answer to `GET /v1/node`.
 *
 * This interface was referenced by `Schemas`'s JSON-Schema
 * via the `definition` "NodeStatus".
 */
export interface NodeStatus {
  /**
   * How many players and spectators are connected to the node's edge.
   */
  clients: number;
  /**
   * The total time of those commits. `commit_us / commits` is the mean time to save a turn.
   */
  commit_us: number;
  /**
   * How many commits the node has timed since it started.
   */
  commits: number;
  /**
   * The user and system time that the node has used since it started.
   */
  cpu_ms: number;
  /**
   * How many threads serve those clients.
   */
  edge_threads: number;
  /**
   * How many elections the node has counted since it started.
   */
  elections: number;
  /**
   * How many groups the node holds a replica of.
   */
  groups_held: number;
  /**
   * How many groups the node leads.
   */
  groups_led: number;
  info: NodeInfo;
  /**
   * Whether the node's archived matches may have too few copies. The cell's `problems` say why.
   */
  repairing_archive: boolean;
  /**
   * How many matches the node holds a replica of.
   */
  rooms_held: number;
  /**
   * How many matches the node leads.
   */
  rooms_led: number;
  /**
   * The node's resident memory.
   */
  rss_bytes: number;
  state: NodeState;
  /**
   * How many turns the node has saved as a leader since it started.
   */
  turns_saved: number;
  /**
   * The seconds since the node started.
   */
  uptime_s: number;
  /**
   * What the node runs, or `null` if it does not answer.
   */
  version: NodeVersion | null;
}
/**
 * The addresses of a host or a gateway, and the machine and zone that it would fail with.
 *
 * This interface was referenced by `Schemas`'s JSON-Schema
 * via the `definition` "NodeInfo".
 */
export interface NodeInfo {
  /**
   * The base URL of the node's HTTP API.
   */
  api: string | null;
  /**
   * The cell that the node belongs to.
   */
  cell: number;
  edge: EdgeAddress;
  /**
   * The node's id.
   */
  id: number;
  /**
   * The node's machine. No two replicas of a group share one.
   */
  machine: string;
  /**
   * The `host:port` at which other nodes connect to it. A gateway has none.
   */
  peer_address: string | null;
  /**
   * The node's zone, or empty. No two replicas of a group share one if there are enough zones.
   */
  zone: string;
}
/**
 * The program that a node runs, and the formats that it speaks.
 *
 * This interface was referenced by `Schemas`'s JSON-Schema
 * via the `definition` "NodeVersion".
 */
export interface NodeVersion {
  /**
   * The program's version and commit, such as `0.1.0+a3b3c74`.
   */
  build: string;
  /**
   * The format that the node knows its cell to use.
   */
  format_in_use: number;
  /**
   * The newest format that the node speaks. It speaks all earlier ones too.
   */
  newest_format: number;
}
/**
 * How the players of a `Cluster` are doing. The minutes are those of the last five, in the cell's own matches.
 *
 * This interface was referenced by `Schemas`'s JSON-Schema
 * via the `definition` "Play".
 */
export interface Play {
  /**
   * The share of its scarcest resource that the cell would use with one machine or zone gone, once that is known. It is the metric `ironfield_cell_busy_ratio`. New matches stop at 0.8.
   */
  busy_ratio: number | null;
  /**
   * How many matches are not over.
   */
  matches: number;
  /**
   * How many matches should be getting turns, and have had none for 2 s.
   */
  matches_standing: number;
  player_minutes: number;
  /**
   * How many players are connected to the cell's edges.
   */
  players: number;
  /**
   * Those of `rough_minutes` with a stall that the room or an edge caused.
   */
  rough_by_servers: number;
  rough_minutes: number;
  /**
   * The share of `player_minutes` that had no stall, if there were any.
   */
  smooth_share: number | null;
}
/**
 * The body of `POST /v1/matches`.
 *
 * This interface was referenced by `Schemas`'s JSON-Schema
 * via the `definition` "CreateMatch".
 */
export interface CreateMatch {
  /**
   * The cell to create the match in. By default, any open cell of its region that has room.
   */
  cell?: number | null;
  /**
   * The matchmaker's own name for the match. Its limit counts bytes of UTF-8.
   */
  label?: string;
  /**
   * The backend's id for each seat's player, in order, to be repeated in the result. Give none, or one for each seat. `null` leaves a seat open. An id's limit counts bytes of UTF-8.
   *
   * @maxItems 250
   */
  players?: (string | null)[];
  policy?: Policy;
  /**
   * The region to create the match in. By default, that of the node which is asked. It cannot be given with `cell`.
   */
  region?: string | null;
  spec?: MatchSpec;
  /**
   * For how many seconds the passes can be used to connect.
   */
  ticket_ttl_s?: number | null;
}
/**
 * The answer to a request that creates a match.
 *
 * This interface was referenced by `Schemas`'s JSON-Schema
 * via the `definition` "Created".
 */
export interface Created {
  /**
   * One for each seat, in order. An open seat's is `null`.
   */
  passes: (Pass | null)[];
  status: MatchStatus;
}
/**
 * The answer to `POST` and `GET /v1/nodes/{id}/decommission`.
 *
 * This interface was referenced by `Schemas`'s JSON-Schema
 * via the `definition` "Decommission".
 */
export interface Decommission {
  state: DecommissionState;
  /**
   * What a host that is leaving waits for, in words for an operator.
   */
  waits_for: string | null;
}
/**
 * The answer to `GET /v1/matches/{id}/divergences/{turn}`.
 *
 * This interface was referenced by `Schemas`'s JSON-Schema
 * via the `definition` "DivergenceReport".
 */
export interface DivergenceReport {
  /**
   * The parts that two sides hash differently, or that one lacks, in the order of the sides' lists.
   */
  differing_parts: string[];
  /**
   * The first of `differing_parts`.
   */
  first_differing_part: string | null;
  /**
   * The sides, largest first.
   */
  sides: SideReport[];
  /**
   * The turn that the states are of, if the room asked for any.
   */
  state_turn: number | null;
  /**
   * The turn after which the hashes differed. The parts are of this turn.
   */
  turn: number;
}
/**
 * One side of a `DivergenceReport`.
 *
 * This interface was referenced by `Schemas`'s JSON-Schema
 * via the `definition` "SideReport".
 */
export interface SideReport {
  hash: StateHash;
  /**
   * Its parts, once they are in the archive.
   */
  parts: SideParts | null;
  seats: SeatSet;
  /**
   * Its state, once that is in the archive.
   */
  state: SideState | null;
}
/**
 * A side's parts.
 *
 * This interface was referenced by `Schemas`'s JSON-Schema
 * via the `definition` "SideParts".
 */
export interface SideParts {
  /**
   * The parts, in the game's order.
   */
  hashes: Part[];
  seats: SeatSet;
}
/**
 * One part of a game's state.
 *
 * This interface was referenced by `Schemas`'s JSON-Schema
 * via the `definition` "Part".
 */
export interface Part {
  hash: StateHash;
  /**
   * The game's name for it. It comes from a player, so it may be any text of up to 64 bytes.
   */
  name: string;
}
/**
 * A side's state, which can be downloaded.
 *
 * This interface was referenced by `Schemas`'s JSON-Schema
 * via the `definition` "SideState".
 */
export interface SideState {
  digest: Digest;
  hash: StateHash;
  /**
   * How many bytes it has.
   */
  len: number;
  seats: SeatSet;
}
/**
 * The body of `POST /v1/matches/{id}/resume`.
 *
 * This interface was referenced by `Schemas`'s JSON-Schema
 * via the `definition` "EndPauseRequest".
 */
export interface EndPauseRequest {
  /**
   * If this is given, the order is carried out only while the status shows the same number.
   */
  pause_orders?: number | null;
}
/**
 * The answer to `GET /v1/feed`.
 *
 * This interface was referenced by `Schemas`'s JSON-Schema
 * via the `definition` "FeedPage".
 */
export interface FeedPage {
  /**
   * Where this page ends. Save it once the events are dealt with, and send it with the next request.
   */
  cursor: string;
  /**
   * The events that follow the request's cursor.
   */
  events: FeedEvent[];
}
/**
 * The label, the players and each member of `spec` and `policy` that is left out are as in the parent.
 *
 * This interface was referenced by `Schemas`'s JSON-Schema
 * via the `definition` "ForkRequest".
 */
export interface ForkRequest {
  /**
   * As in `CreateMatch`.
   */
  cell?: number | null;
  /**
   * As in `CreateMatch`.
   */
  label?: string | null;
  /**
   * As in `CreateMatch`.
   *
   * @maxItems 250
   */
  players?: (string | null)[] | null;
  policy?: Policy;
  /**
   * As in `CreateMatch`, but by default the parent's region.
   */
  region?: string | null;
  spec?: MatchSpec;
  /**
   * As in `CreateMatch`.
   */
  ticket_ttl_s?: number | null;
  /**
   * How many of the parent's turns to keep. By default, all that were saved before it began to end.
   */
  turns?: number | null;
}
/**
 * The answer to `GET /v1/matches/{id}/forks`.
 *
 * This interface was referenced by `Schemas`'s JSON-Schema
 * via the `definition` "Forks".
 */
export interface Forks {
  /**
   * The matches that were forked from this one, in the order of their ids.
   */
  forks: Relative[];
}
/**
 * The body of `POST /v1/matches/{id}/inputs`.
 *
 * This interface was referenced by `Schemas`'s JSON-Schema
 * via the `definition` "InputRequest".
 */
export interface InputRequest {
  /**
   * Up to 1,024 bytes that every client gets with `BackendInput`, in hexadecimal.
   */
  payload: string;
}
/**
 * The answer to an `InputRequest`.
 *
 * This interface was referenced by `Schemas`'s JSON-Schema
 * via the `definition` "InputSaved".
 */
export interface InputSaved {
  /**
   * The turn that holds the input, or will.
   */
  turn: number;
}
/**
 * The answer to `GET /v1/key`.
 *
 * This interface was referenced by `Schemas`'s JSON-Schema
 * via the `definition` "Key".
 */
export interface Key {
  /**
   * How audit lines name the key. It is no secret.
   */
  name: string;
  /**
   * What the key may do.
   */
  scope: "read-only" | "matchmaker" | "operator";
}
/**
 * This interface was referenced by `Schemas`'s JSON-Schema
 * via the `definition` "Leadership".
 */
export interface Leadership {
  /**
   * Whether the leader before was lost, and did not hand over.
   */
  failover: boolean;
  from_unix_ms: number;
  /**
   * The id of a host or gateway. It is unique in the cluster, and never 0.
   */
  node: number;
}
/**
 * One page of the matches that are not yet in the archive.
 *
 * This interface was referenced by `Schemas`'s JSON-Schema
 * via the `definition` "MatchPage".
 */
export interface MatchPage {
  /**
   * How many groups have no leader just now. Their matches are missing, though they still exist.
   */
  leaderless_groups: number;
  /**
   * The matches, in the order of their ids.
   */
  matches: MatchStatus[];
  /**
   * The `after` for the next page, or `null` if this is the last. A short page may not be the last.
   */
  next: MatchId | null;
  /**
   * The hosts that did not answer. Matches that they led until just now may be missing.
   *
   * Items: The id of a host or gateway. It is unique in the cluster, and never 0.
   */
  unreachable: number[];
  /**
   * The cells that did not answer. All their matches are missing.
   *
   * Items: The id of a cell: a set of hosts and gateways that talk to each other.
   */
  unreachable_cells: number[];
}
/**
 * The body of `POST /v1/matches/{id}/passes`.
 *
 * This interface was referenced by `Schemas`'s JSON-Schema
 * via the `definition` "PassRequest".
 */
export interface PassRequest {
  /**
   * How many spectators are expected in all, if that is more than `spectators`. A large audience is spread over the gateways of other cells.
   */
  audience?: number;
  /**
   * The seat to issue a pass for, if any.
   */
  seat?: number | null;
  /**
   * How many spectators' passes to issue.
   */
  spectators?: number;
  /**
   * For how many seconds the passes can be used to connect.
   */
  ticket_ttl_s?: number | null;
}
/**
 * The answer to a `PassRequest`.
 *
 * This interface was referenced by `Schemas`'s JSON-Schema
 * via the `definition` "Passes".
 */
export interface Passes {
  /**
   * The seat's pass, if one was asked for, and then the spectators' passes.
   */
  passes: Pass[];
}
/**
 * The body of `POST /v1/matches/{id}/pause`.
 *
 * This interface was referenced by `Schemas`'s JSON-Schema
 * via the `definition` "PauseRequest".
 */
export interface PauseRequest {
  /**
   * After this many seconds the match resumes by itself, so a forgotten one still ends.
   */
  limit_s?: number;
  /**
   * If this is given, the order is carried out only while the status shows the same number.
   */
  pause_orders?: number | null;
}
/**
 * The body of every answer that is not a success.
 *
 * This interface was referenced by `Schemas`'s JSON-Schema
 * via the `definition` "Problem".
 */
export interface Problem {
  code: ProblemCode;
  /**
   * What went wrong, for people.
   */
  message: string;
  /**
   * The cell that a create needed in vain. It is set only if that request has made no match.
   */
  unreachable_cell: number | null;
}
/**
 * The body of `POST /v1/matches/{id}/seats/{seat}/reissue`.
 *
 * This interface was referenced by `Schemas`'s JSON-Schema
 * via the `definition` "ReissueRequest".
 */
export interface ReissueRequest {
  /**
   * If this is given, the order is carried out only while the result shows the same for the seat.
   */
  pass_generation?: number | null;
  /**
   * The id of the substitute. By default the seat keeps its player's id. The limit counts bytes of UTF-8.
   */
  player?: string | null;
  /**
   * For how many seconds the new pass can be used to connect.
   */
  ticket_ttl_s?: number | null;
}
/**
 * The answer to a `ReissueRequest`.
 *
 * This interface was referenced by `Schemas`'s JSON-Schema
 * via the `definition` "Reissued".
 */
export interface Reissued {
  pass: Pass;
  status: MatchStatus;
}
/**
 * The body of `POST /v1/matches/{id}/seats/{seat}/remove`.
 *
 * This interface was referenced by `Schemas`'s JSON-Schema
 * via the `definition` "RemoveRequest".
 */
export interface RemoveRequest {
  /**
   * If this is given, the order is carried out only while the result shows the same for the seat.
   */
  pass_generation?: number | null;
}
/**
 * A wait for this turn.
 *
 * This interface was referenced by `Schemas`'s JSON-Schema
 * via the `definition` "RoomStall".
 */
export interface RoomStall {
  from_unix_ms: number;
  turn: number;
  until_unix_ms: number;
}
/**
 * The answer to `GET /v1/search`.
 *
 * This interface was referenced by `Schemas`'s JSON-Schema
 * via the `definition` "SearchPage".
 */
export interface SearchPage {
  /**
   * The cells of which some matches may be missing.
   *
   * Items: The id of a cell: a set of hosts and gateways that talk to each other.
   */
  incomplete_cells: number[];
  matches: MatchStatus[];
  /**
   * The `cursor` of the next page, unless this is the last. A short page may not be the last.
   */
  next: string | null;
}
/**
 * This interface was referenced by `Schemas`'s JSON-Schema
 * via the `definition` "SeatConnection".
 */
export interface SeatConnection {
  /**
   * The id of a cell: a set of hosts and gateways that talk to each other.
   */
  cell: number;
  /**
   * The id of a host or gateway. It is unique in the cluster, and never 0.
   */
  edge: number;
  from_unix_ms: number;
  transport: Transport;
  until_unix_ms: number;
}
/**
 * This interface was referenced by `Schemas`'s JSON-Schema
 * via the `definition` "SeatSpan".
 */
export interface SeatSpan {
  from_unix_ms: number;
  lag_max_turns: number;
  loss_percent: number | null;
  round_trip_max_ms: number | null;
  round_trip_ms: number | null;
  stalls: number;
  until_unix_ms: number;
}
/**
 * A wait for this turn.
 *
 * This interface was referenced by `Schemas`'s JSON-Schema
 * via the `definition` "SeatStall".
 */
export interface SeatStall {
  cause: Cause;
  from_unix_ms: number;
  turn: number;
  until_unix_ms: number;
}
/**
 * This interface was referenced by `Schemas`'s JSON-Schema
 * via the `definition` "SeatTimeline".
 */
export interface SeatTimeline {
  /**
   * The last 16.
   */
  connections: SeatConnection[];
  minutes: number;
  reconnections: number;
  /**
   * Rough minutes with a stall that the room or an edge caused.
   */
  rough_by_servers: number;
  rough_minutes: number;
  /**
   * At most 64. They last 10 s, which doubles as the match grows.
   */
  spans: SeatSpan[];
  /**
   * The 16 longest.
   */
  stalls: SeatStall[];
}
/**
 * The answer to `GET /v1/matches/{id}/timeline`.
 *
 * This interface was referenced by `Schemas`'s JSON-Schema
 * via the `definition` "Timeline".
 */
export interface Timeline {
  /**
   * The last 32.
   */
  leaders: Leadership[];
  /**
   * In order, up to the highest seat that has connected.
   */
  seats: SeatTimeline[];
  /**
   * The 32 longest.
   */
  stalls: RoomStall[];
  /**
   * It is `null` unless the match is standing still now.
   */
  standing_since_unix_ms: number | null;
}
