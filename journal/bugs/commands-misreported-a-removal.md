# Four commands said the wrong thing about a removal

**State:** fixed. **Found by:** an independent test of the operator's tools.

## How it showed

- At a host that was cut off, `decommission` said "removed" of a new host with a reused id.
- `give-up --undo` succeeded for a host that had just been removed.
- `remove` could get a 404 for its own removal, if the background task had finished that first.
- In a cell of three, `remove` advised a wait that could not end.

## Cause

The first believed one host's record of an earlier removal. The second did not look at the removals at all.

## Fix

A record is believed only if the silent hosts are too few to have admitted a newcomer. A removed host cannot be taken back. A host that is gone once its removal is recorded is a success. The refusal and the runbook say to add a host first.

## Test

`a_lone_host_does_not_say_that_an_id_is_removed_when_a_new_host_may_have_it` and `a_host_that_has_been_removed_cannot_be_taken_back`. No test forces the race for the 404.

## Cost

To repeat a finished `decommission` gets a 503 while two hosts are silent.
