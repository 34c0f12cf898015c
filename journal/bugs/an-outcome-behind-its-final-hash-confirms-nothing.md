# An honest outcome that arrives behind its final hash confirms nothing

**State:** fixed for clients that date an outcome. **Found by:** an independent tester of the fixes.

## How it showed

Ann wins a duel, and says so. Bob says the same, but nothing of his reaches the room for 10 s, so the match comes to `Ending`. He connects again, and sends his reports and then his outcome, as the protocol asks.
The result is `unconfirmed`. So is that of a game which the backend's `end` decides, if its outcome follows its final hash and another turn has closed by then.

## Cause

The room [dates a late outcome](late-outcomes-confirmed-nothing.md) by the reports that follow it, and here none does.

## What was thought at first

None is possible for a client of today's protocol. Take a second duel, in which Ann's claim is false, and Bob loses [in the turns after `Ending`](the-turns-after-ending-decided-a-game.md). He sends the same messages
at the same times, and only hashes that the room cannot judge differ. Q15 (the agreement of the table) asks for `agreed` in the first, and Q47 (a lone cheat gains nothing) forbids it in the second.
We keep Q47, because `unconfirmed` costs only a replay, and `adjudicate` then names the true winner. A new message that named the outcome's turn would help only new clients, and has not been tried.

## Fix

The SDKs [date](../asides.md) an outcome by the turns that the game had played. A cheat can falsify only its own date, and an agreement needs the
honest seat's too. TypeScript's `Runner` stops before the turn that holds `Ending`, or a game that catches up in one frame would date its outcome too late.

An undated outcome is as before, by the argument above. `unconfirmed` is the safe answer to it, and costs a replay.

## Test

`an_honest_outcome_that_arrives_behind_its_final_hash_confirms_the_result`, `an_outcome_that_is_dated_after_ending_confirms_nothing`.
