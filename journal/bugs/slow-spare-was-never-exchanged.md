# A dead host was never replaced if the first spare turned out to be slow

**State:** fixed. **Found by:** an independent review (K3, T4).

## How it showed

A spare with slow syncs was made a learner and never kept up. After 100 s the dead host had not been replaced, though a
sound spare was idle.

## Cause

A lagging learner was removed only if it was given up or had lost its invitation.

## Fix

A lagging learner makes way for an untried spare if it is degraded, or has been running for `replace_after` without
keeping up. Time spent copying the group does not count.

## Test

`a_spare_that_turns_out_to_be_slow_makes_way_for_another`.

## Cost

None.
