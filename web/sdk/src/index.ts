// The Ironfield client for browsers and Node. For a tutorial, see docs/guide.md in the repository.

export { buildOf } from "./build.js";
export type { Fetch } from "./caches.js";
export { Client, type Options, type Pass, type Stats } from "./client.js";
export type { Dial, Socket } from "./connection.js";
export { checkDeterminism } from "./determinism.js";
export type { CloseReason, EdgeAddress, Refusal } from "./messages.js";
export { whileHidden } from "./hidden.js";
export { Failure, SendError, type Notice } from "./notice.js";
export type { Parts } from "./parts.js";
export type { Request } from "./playback.js";
export { Malformed } from "./postcard.js";
export { readReplay, type Replay } from "./replay.js";
export { adjudicate, adjudicateRegardless, AdjudicationError, type Ruling } from "./result.js";
export type { FormerOccupant, MatchResult, Occupant, Remarks, SeatResult } from "./result.js";
export { Runner, type Game } from "./runner.js";
export { SignalError, type Signal } from "./signals.js";
export type { SeatStats } from "./smoothness.js";
export { periodMs, type MatchSpec } from "./spec.js";
export { formatHash, hasEvent, inputsOf, suspends } from "./turn.js";
export type { Input, MatchEvent, SeatHash, Turn } from "./turn.js";
