# No follower was asked when a path stalled before a feed's first live turn

**State:** fixed. **Found by:** the simulator.

## How it showed

Seed 1010010878 with `--stalls` broke P10 (keeps the rate) by a turn that was 635 ms late. The clients of a match with one turn a second were moved off a path that
kept stalling. Their new edge's path then stalled too, before the next turn.

## Cause

An edge asks the followers for a turn that is overdue. It learned that a match was running, and when its turns were due, only from a live turn.
That was a stated limit of [the second path](../second-path.md), but the servers' own move had put steady clients within it.

## Fix

`Opened` says in how long the next turn is due, if the match is running. The edge goes by that until the turn comes.

## Test

`a_follower_is_asked_for_the_first_live_turn_of_a_new_feed` for the edge, and `a_stall_just_after_a_move_to_a_new_edge_makes_no_turn_late` for the whole.

## Cost

`Opened`, from a host to an edge, has a new field of up to four bytes.
