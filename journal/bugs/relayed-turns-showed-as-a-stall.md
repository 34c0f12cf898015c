# Turns that a follower had relayed showed as a stall

**State:** fixed. **Found by:** the simulator's seed 727230 of `churn,viewers`.

## How it showed

A timeline had a stall of the room of 257 ms, in which a client got five turns.

## Cause

A leader whose segments wait for its disk applies no entry, but closes turns for another half second, and followers relay those. It dated each turn by when it applied it.

## Fix

Such a turn is dated by when it closed, so the room's stall begins with the last of them. A seat whose edge got no relay has a longer stall of its own, which is put down to the room and not to that edge.

## Test

`a_leader_that_waits_for_its_segments_shows_no_stall_for_the_turns_that_were_relayed`.

## Cost

A seat's stall has one more byte in format 3. In format 2, such a stall is put down to the edge if the room had none.
