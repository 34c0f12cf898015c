# A stale voter withheld a segment

**State:** fixed. **Found by:** the simulator's seed 7465 of `plain,departures,losses,forget`, at 7d3bafd5.

## How it showed

One host was cut off while both of its partners in a group were replaced. One new host was then wiped, and the other lost a segment. The group never elected a leader again.

## Cause

A recovering replica waits for a segment while any peer may yet make it, and the stale replica answered that it might. That replica copies the log of a peer that waits like this, but did so only for a peer among the voters that it knew.

## Fix

It copies the log of any peer whose checkpoint it lacks. That loses nothing. A checkpoint is committed, so each entry of a log that lacks it is either before it in the same history, or can never be committed. The copy is taken only if it ends no earlier than the replica's own log, and the replica keeps its term.

The argument needs one history, and a group has two only after a recovery that no majority vouched for. So a replica that knows of such a recovery follows an unknown peer only if the checkpoint is of its own term or a later one.
The leader of that term could have had it copy the same log, without being a known voter either. Simply removing the condition would have let any host of an abandoned history do so.

That leaves one narrow wait by the code, which no run has shown: the group has had such a recovery, and the stale replica's term rose in an election that the others never heard of.

## Test

`a_lagging_replica_does_not_hold_up_voters_that_it_has_never_heard_of`.

## Cost

A replica without a leader may also copy the log of a learner, and does not vote meanwhile.
