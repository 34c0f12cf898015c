// The Ironfield client for browsers and Node. docs/guide.md takes a game to its first match.

export { Client, type Options, type Pass, type Stats } from "./client.js";
export type { Dial, Socket } from "./connection.js";
export { checkDeterminism } from "./determinism.js";
export type { EdgeAddress, Farewell, Refusal } from "./messages.js";
export { Failure, SendError, type Notice } from "./notice.js";
export type { Duty } from "./playback.js";
export { Malformed } from "./postcard.js";
export { readReplay, type Replay } from "./replay.js";
export { Runner, type Game } from "./runner.js";
export { periodMs, type MatchSpec } from "./spec.js";
export { formatHash, hasEvent, inputsOf } from "./turn.js";
export type { Input, MatchEvent, SeatHash, Turn } from "./turn.js";
