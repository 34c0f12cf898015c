// The Ironfield client for browsers and Node. For a tutorial, see docs/games/guide.md in the repository.

export type { CloseReason, EdgeAddress, MatchSpec, Pass, Refusal } from "../core/client-types.js";
export type { Input, MatchEvent, Request, SeatHash, Turn } from "../core/client-types.js";
export type { MatchResult, Occupant, Remarks, Replay, SeatResult } from "../core/client-types.js";
export type { SeatStats, Signal } from "../core/client-types.js";
export type { Guess, GuessedTurn, PredictionStats } from "../core/client-types.js";
export type { FormerOccupant, Ruling } from "../core/referee-types.js";
export { buildOf } from "./build.js";
export { Client, type Conditions, type Options, type Parts, type Stats } from "./client.js";
export { whileHidden } from "./hidden.js";
export { Failure, Malformed, SendError, SignalError, type Notice } from "./notice.js";
export { PredictingRunner, type PredictedGame } from "./prediction.js";
export { adjudicate, adjudicateRegardless, AdjudicationError } from "./referee.js";
export { checkDeterminism } from "./referee.js";
export { readReplay } from "./replay.js";
export { Runner, type Game } from "./runner.js";
export type { Dial, Fetch, Socket } from "./socket.js";
export { periodMs } from "./spec.js";
export { formatHash, hasEvent, inputsOf, suspends } from "./turn.js";
