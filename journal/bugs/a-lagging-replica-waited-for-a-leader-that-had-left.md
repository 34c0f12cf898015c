# A host that had been cut off took over 30 s to rejoin its groups

**State:** fixed. **Found by:** the simulator, with seed 947549 of `plain,departures` on cc11763f.

## How it showed

A host returned while its groups changed members. It took up the first of their logs 17 s later, and five still waited after 30 s.

## Cause

Each replica had asked its leader for the log. That host then left the groups, and so answered no request, but it still ran.
A replica asked it four times, for 7.5 s in all, before it listened to the new leader. Only three replicas ask at once.

## Fix

A replica that only fell behind gives the request up at the first heartbeat of a later leader.

## Test

`a_replica_that_fell_behind_does_not_wait_for_the_log_of_a_leader_that_has_left`.

## Cost

A log may be sent twice if its group changes leaders meanwhile.
