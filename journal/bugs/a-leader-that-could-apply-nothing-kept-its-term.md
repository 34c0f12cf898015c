# A leader that could apply nothing kept its term

**State:** fixed. **Found by:** the simulator's seed 9026 of `hangs,gray`.

## How it showed

A host's segment writes had hung. After another host's restart, its groups stood still for good, with every host running.

## Cause

With eight segments unwritten, a replica applies no more entries, but still logs them. So it can have the longest log, and win an election.
A leader begins only when it has applied the earlier terms, and only a leader that has begun handed over. Its heartbeats kept the others from standing.

## Fix

Such a replica hands its term to the first healthy voter that has its whole log. We did not bar it from standing: if the third host is dead,
the other replica can get the missing entries only from it.

## Test

`a_replica_that_wins_an_election_while_its_segments_hang_hands_over`, which failed first.
