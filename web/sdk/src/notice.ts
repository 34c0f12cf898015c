// The notices and errors that a client gives to the game.

import type { CloseReason, Refusal } from "./messages.js";

/** News for the game's user interface. A game may ignore every notice and still stay in sync. */
export type Notice =
  /** An edge has accepted the client. `again` is true for every connection after the first. */
  | { kind: "connected"; node: number; again: boolean }
  /** The connection was lost, or the first cannot be made. The client goes on trying. */
  | { kind: "interrupted" }
  /** The game has played every turn that the match had when it joined. */
  | { kind: "caught_up" }
  /** A turn that holds this input has arrived. */
  | { kind: "input_saved"; seq: number }
  /** An edge refused one copy of this input. `input_saved` or `input_lost` will still follow. */
  | { kind: "input_refused"; seq: number; why: Refusal }
  /** This input is in no turn, and never will be. */
  | { kind: "input_lost"; seq: number }
  /** The snapshot of `turn` was wrong or has lost its backing, so the client starts again. */
  | { kind: "snapshot_rejected"; turn: number }
  /** The state is over the match's `snapshotBytesMax`, so only its hash was reported. */
  | { kind: "state_too_large"; turn: number }
  /**
   * Some seats contradict this game's hash after `turn`, and others that could back it have yet to
   * report. Play on: `out_of_sync` follows only if the game turns out to have no majority.
   */
  | { kind: "disputed"; turn: number }
  /**
   * A majority of the seats in play contradicts this game's hash after `turn`. In a duel or an even
   * split there is no majority, so every player is told once all have reported.
   */
  | { kind: "out_of_sync"; turn: number }
  /**
   * Follows `out_of_sync` if a majority has another hash. Play on: the client will load their world
   * from the next snapshot, usually in 3 s, and then gives `caught_up` again.
   */
  | { kind: "resyncing" }
  /**
   * The client still has its seat. The game called `leave` while its rivals were dropped or had not
   * come, and they were back before that reached the room, so this player would have been the quitter.
   * Play on, or call `leave` again.
   */
  | { kind: "leave_refused" }
  /** The backend has suspended the match, and can give out passes for a fork. `ended` follows. */
  | { kind: "suspended" }
  /** The last turn has been played, or this client has left. */
  | { kind: "ended" }
  /** The client has stopped trying to connect. */
  | { kind: "failed"; failure: Failure };

export type Notify = (notice: Notice) => void;

const FAILURES: Record<
  CloseReason | "turns_lost" | "broken_chain" | "cut_off" | "no_edges" | "other_build",
  string
> = {
  ended: "the match is over",
  unreachable: "the edge cannot reach the match",
  overloaded: "the edge is full",
  timed_out: "the client was silent for too long",
  displaced: "a newer connection took this seat",
  malformed: "the client broke the protocol",
  bad_version: "this protocol version is not supported",
  bad_ticket: "the ticket is not valid",
  expired_ticket: "the ticket has expired",
  no_such_match: "there is no such match, or it has gone to the archive",
  turns_lost: "the turns that the client needs are lost",
  broken_chain: "no edge sends a turn that follows from the turns before it",
  cut_off: "the match was cut off, and has no result",
  no_edges: "the pass lists no edge with a WebSocket address",
  other_build: "the match needs another build of the game",
};

/** The reason why a client has stopped trying to connect. `Client.renew` makes it try again. */
export class Failure extends Error {
  override name = "Failure";

  /** The reason as a code for programs. `message` has it as a sentence for people. */
  readonly why: keyof typeof FAILURES;

  /**
   * For `cut_off`, how many turns were kept. The servers may have lost a later one, so the match can
   * go on only as a new one.
   */
  readonly turns: number | undefined;

  /** Creates the error, by default with the message that belongs to `why`. */
  constructor(why: keyof typeof FAILURES, turns?: number, message = FAILURES[why]) {
    super(message + (turns === undefined ? "" : `; ${turns} turns were kept`));
    this.why = why;
    this.turns = turns;
  }
}

const SEND_ERRORS = {
  not_joined: "the match has not been joined yet",
  spectator: "a spectator cannot send inputs",
  too_large: "the input is over 1,024 bytes",
  backlog: "too many inputs are waiting for a turn",
  over: "the match is over for this client",
};

/** Thrown by `Client.send`. The input was not queued, and will not appear in any turn. */
export class SendError extends Error {
  override name = "SendError";

  /** The reason as a code for programs. `message` has it as a sentence for people. */
  readonly why: keyof typeof SEND_ERRORS;

  /** Creates the error, with the message that belongs to `why`. */
  constructor(why: keyof typeof SEND_ERRORS) {
    super(SEND_ERRORS[why]);
    this.why = why;
  }
}
