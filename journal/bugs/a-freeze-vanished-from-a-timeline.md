# A freeze of under 4 s vanished from a timeline

**State:** fixed. **Found by:** an independent study of the unsteady tests.

## How it showed

Both followers froze, and one was elected as it woke. The players had waited 3.5 s, and the room had no stall. This can be why web/test/complaint.test.ts once failed in CI; that run left no timeline to show it.

## Cause

A new leader dates the last turn by its entry's arrival, and a thawed follower has only just read that. The old leader's standstill should have made up for it, but three things lost it. It was allowed a second for each turn saved since, whatever the rate. None was noted under 2 s. And it reached the other replicas only by a chance gap in the batches' numbers.

## Fix

The allowance is the match's period. A leader that is deposed notes every wait that is open, and its successor's first turn ends that. It then has the other replicas fetch its copy. Such a stall of under 2 s is shown without the half second in which turns still closed, since a follower may have relayed those. A wait that only a leader saw is still lost if that leader dies.

Two first versions made false stalls in the simulator. One dated the wait from the last turn sent, and took the later turns to have closed on time. The other also kept the stalls that had ended unconfirmed, though followers had relayed turns in them. Those last under a second, since a leader with no majority steps down by then.

## Test

`a_freeze_shows_at_every_replica_though_a_follower_is_elected_as_it_thaws`. `a_leader_that_was_frozen_alone_adds_nothing_to_its_failover` guards against the opposite mistake.

## Cost

One more fetch of a group's timelines after such a change of leader. Freezes of under 2.5 s need format 3.
