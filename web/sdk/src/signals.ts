// Signals: small messages from one player to chosen seats. None is kept for resending.

/** A player's message for this seat. It is in no turn, so it must not change the game's world. */
export interface Signal {
  /** The seat that sent it. */
  from: number;
  /** The message. The server does not check it, so the game must. */
  payload: Uint8Array;
}

const BYTES_MAX = 256;
const SEATS_MAX = 250;
const UNREAD_MAX = 1024;
/** What a signal costs for each 32 seats that it is for, and how far a client may run ahead. */
const COST_MS = 100;
const SEATS_PER_COST = 32;
const BURST_MS = 2000;

const SIGNAL_ERRORS = {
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
  readonly why: keyof typeof SIGNAL_ERRORS;

  /** Creates the error, with the message that belongs to `why`. */
  constructor(why: keyof typeof SIGNAL_ERRORS) {
    super(SIGNAL_ERRORS[why]);
    this.why = why;
  }
}

export class Signals {
  readonly unread: Signal[] = [];
  private paidAt = 0;

  /** Checks a signal that is about to be sent, and charges it to the seat's rate. */
  accept(now: number, to: number[], payload: Uint8Array): void {
    const isSeat = (seat: number) => Number.isInteger(seat) && seat >= 0 && seat < SEATS_MAX;
    if (!to.every(isSeat)) throw new SignalError("bad_seat");
    if (payload.length > BYTES_MAX) throw new SignalError("too_large");
    const cost = COST_MS * Math.max(Math.ceil(to.length / SEATS_PER_COST), 1);
    const paidAt = Math.max(this.paidAt, now) + cost;
    if (paidAt > now + BURST_MS) throw new SignalError("too_often");
    this.paidAt = paidAt;
  }

  receive({ from, payload }: Signal): void {
    const count = this.unread.push({ from, payload: Uint8Array.from(payload) });
    if (count > UNREAD_MAX) this.unread.shift();
  }
}
