# A sealed replica asked only the members that its log named

**State:** fixed. **Found by:** the simulator's seeds 300069, 527145 and 528168.

## How it showed

A match that was cut off was said to have lost its turns, though a running host had them. That host deleted them ten minutes later.

## Cause

A sealed group's only log may be old. The last sound copy of a segment was with a former member, or with one that had joined after that log and lost its own.

## Fix

A sealed replica asks every host of the cell, and gives turns up only when all that are not lost have said that they lack them.

That was unsafe by itself. A term and a count name a segment. A group that came back on backups, and heard every host, took the very terms that it had taken
before. A host that had lost its log could then hold other turns under the same name. Every recovery that holds now skips a random number of terms, as one without
some host already did. We did not check a fetched segment's links instead, since a checkpoint keeps only a room's last 64.

## Tests

`a_sealed_replica_fetches_a_segment_from_a_member_that_its_log_does_not_name` and `two_histories_from_the_same_backups_name_no_later_segment_alike`. Both failed first.
