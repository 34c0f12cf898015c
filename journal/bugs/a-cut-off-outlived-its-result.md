# An expired match was served as cut off

**State:** fixed. **Found by:** a review of the archive's expiry.

## How it showed

By reading. A host that was away while a match expired still had its cut-off, and until that host's next sweep the cell served it in place of the result.

## Cause

A sweep keeps a result for as long as any cut-off that it can see, but readers took any cut-off that was left.

## Fix

The archive is now [one store](../one-store.md), so no host keeps a copy that missed a sweep.

A sealed replica that was away for the result's whole retention still archives its cut-off when it returns. That was the known issue `cut-off-outlives-result`.
The cut-off is stored, since it may be all that there ever was. If its match is from before the horizon of expiry, it has `may_have_had_result`.

## Test

`a_cut_off_that_turns_up_after_its_result_has_expired_says_that_there_may_have_been_one` and `a_cut_off_of_a_match_from_after_the_horizon_had_no_result`.
