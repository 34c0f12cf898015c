// The notices and errors that a client gives to the game.

import type { FailureReason, News, SendReason, SignalReason } from "../core/client-types.js";

/**
 * News for the game's user interface. A game may ignore every notice and still stay in sync.
 * {@link News} explains each kind.
 */
export type Notice = Exclude<News, { kind: "failed" }> | { kind: "failed"; failure: Failure };

const FAILURES: Record<FailureReason, string> = {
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
  readonly why: FailureReason;

  /**
   * For `cut_off`, how many turns were kept. The servers may have lost a later one, so the match can
   * go on only as a new one.
   */
  readonly turns: number | undefined;

  /** Creates the error, by default with the message that belongs to `why`. */
  constructor(why: FailureReason, turns?: number, message = FAILURES[why]) {
    super(message + (turns === undefined ? "" : `; ${turns} turns were kept`));
    this.why = why;
    this.turns = turns;
  }
}

const SEND_ERRORS: Record<SendReason, string> = {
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
  readonly why: SendReason;

  /** Creates the error, with the message that belongs to `why`. */
  constructor(why: SendReason) {
    super(SEND_ERRORS[why]);
    this.why = why;
  }
}

const SIGNAL_ERRORS: Record<SignalError["why"], string> = {
  not_connected: "the client is not connected",
  spectator: "a spectator cannot send signals",
  bad_seat: "a seat must be a whole number from 0 to 249",
  too_large: "the signal is over 256 bytes",
  too_often: "too many signals have been sent just now",
  over: "the match is over for this client",
};

/** Thrown by `Client.signal`. The signal was not sent. */
export class SignalError extends Error {
  override name = "SignalError";

  /** The reason as a code for programs. `message` has it as a sentence for people. */
  readonly why: SignalReason | "bad_seat";

  /** Creates the error, with the message that belongs to `why`. */
  constructor(why: SignalReason | "bad_seat") {
    super(SIGNAL_ERRORS[why]);
    this.why = why;
  }
}

/** Thrown when a replay cannot be decoded. */
export class Malformed extends Error {
  override name = "Malformed";
}
