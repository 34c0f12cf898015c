# A request to resume was lost in a failover

**State:** fixed. **Found by:** an independent tester of the core.

## How it showed

One seat withdrew its request while the turn with `Paused` was being saved, and the leader died. The match stayed paused though every seat had asked to go on.

## Cause

The edge forgot a player's request at any `Paused` or `Resumed`, though the room clears requests only at `Resumed`.

## Fix

The edge keeps a request to resume, and sends it to every new leader.

## Test

`a_request_to_resume_that_crossed_the_pause_goes_to_the_next_leader`.

## Cost

None.
