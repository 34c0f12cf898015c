# A cell that was founded again denied a match for a moment

**State:** fixed. **Found by:** an independent tester of recovery.

## How it showed

All three data directories were wiped. A client that polled for a match got one 404 among its 503s, in 9 of 72 foundings.

## Cause

A request asks the cell first and the archive second. In between, the host could learn of the earlier founding, which also lets the archive answer.

## Fix

A request during which the host has checked its founding gets a 503 in place of a denial. A download asks for the status before it denies a replay.

## Test

`a_denial_is_withheld_if_the_founding_was_checked_during_the_lookup`. `a_cell_that_is_founded_again_on_its_archive_denies_no_match_until_that_is_accepted` also polls while real hosts start,
but the window is short, so it would catch the bug only now and then.

## Cost

None.
