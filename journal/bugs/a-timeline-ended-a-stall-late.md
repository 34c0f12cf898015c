# A timeline ended a stall late

**State:** fixed. **Found by:** the simulator's seed 9042737 of `upgrade,drop-in`, at f3cbd676.

## How it showed

A true stall was shown as 7 ms longer than it was, just after a change of replicas. A client had two turns from a follower before their leader published them.

## Cause

The timeline was right about the leader: the leader was late. The seed was replayed at its commit, with a log line for each turn published and relayed.

At 44,092 ms the leader applied the removal of a dead voter. That made the majority two of three, and so committed two more entries, which the same tick sent on to the followers.
But a tick applies only what was committed when it began, and the group's deadline looked at that figure too. So the leader slept until its next turn was due, 13 ms later. It could have slept for a whole period.

An earlier search with 64 stories had missed it. It needs a slow voter, so that entries wait for the smaller majority, and disks that take time, so that no follower's answer wakes the leader.

## Fix

A leader whose log has committed entries that it has not applied is due at once.

## Test

`a_leader_does_not_sleep_on_turns_that_a_change_of_replicas_has_committed`.

## Cost

None.
