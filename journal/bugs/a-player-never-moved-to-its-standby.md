# A player dialled a dead edge for ever, and never moved to its standby

**State:** fixed. **Found by:** the simulator's seeds 9034216 of `upgrade,founding` and 9041791 of `restarts,saves,viewers`.

## How it showed

A player lost its edge. Its standby brought every turn, but the player stayed interrupted, and none of its inputs was saved again.

## Cause

A standby takes the seat only while no attempt is under way. This one was accepted during an attempt at a dead edge, and each attempt began in the very step that ended the last.
Old advice said that the other edges were down. That is ignored in an outage, but the standby's turns kept this from being one.

## Fix

Attempts expire before the standby is considered. C and C# share that code. The TypeScript SDK is unchanged: in the same script its longer attempts overlap, so it dials every edge.

## Test

`a_standby_that_is_accepted_during_an_attempt_takes_the_seat_when_that_fails`, which failed first.

## Cost

None.
