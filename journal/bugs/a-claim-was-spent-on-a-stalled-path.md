# A player's one claim to its seat was spent on a stalled path

**State:** fixed. **Found by:** an independent review (N8).

## How it showed

A leader lost both gateways. A player was sent away by one, refused by the other, and sent away by the first again just as the new leader appeared.
Its turns were late until 2.5 to 2.9 s after the fault, in three runs of four.

## Cause

Each `Hello` may claim the seat only once, and the edge sent that claim down a connection which it knew to be failing. [The fix for N4](each-cut-off-edge-holds-a-client-afresh.md)
brought clients back soon enough to meet this.

## Fix

The claim waits until the path answers again, or there is a new leader.

## Test

`a_player_who_comes_while_the_path_to_the_leader_is_stalled_is_seated_when_that_ends`, and `audit/promises/run edge` on real processes.

## Cost

On paths that keep stalling, a review saw a `Hello` wait up to 2.04 s for its answer, against 1.58 s before, and 61% more refusals.
