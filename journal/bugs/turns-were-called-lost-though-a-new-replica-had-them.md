# A client was told that turns were lost, though a replica that nobody had asked had them

**State:** fixed. **Found by:** the simulator.

## How it showed

In seed 1010048168 with `--mix churn,damage,officials`, a spectator's session failed with `TurnsLost`. The leader's copy of a segment was damaged, but a follower had it whole.

## Cause

The leader had begun to look for the segment while it was recovering, from a damaged log that named the group's earlier replicas. It later learned of a new one,
but did not count it among the hosts that may have the segment. That host was down in the rounds in which it would have been asked. All the others had said
that they lacked the segment, so it counted as gone.

## Fix

A host that becomes a holder during a search may have the segment until it says otherwise, like those with which the search began.

## Test

`a_segment_is_not_gone_until_a_holder_that_joined_during_the_search_has_answered`.

## Cost

A segment that is truly lost is reported as gone only once such a host has answered or is accepted as lost, or the segment's loss is accepted.
