# A late report that came with the final hash was never compared

**State:** fixed. **Found by:** an independent review.

## How it showed

A player was 13 s behind, and its reports arrived in the same tick as the last final hash. They were saved, but no turn had `Diverged`, and the feed had no divergence.
If only an old hash differed, the result was `agreed`.

## Cause

`Ended` was written as soon as the final hashes were in. A report about an old turn is compared by a scan, which had yet to run, and no turn follows `Ended`.

## Fix

The last turn also waits until no report is queued or uncompared, and it can hold every flag that is owed. Scans are not spaced out during an ending.
The wait still ends after 2 s, so a cheat gains no time that withholding its final hash would not give it.

## Test

`a_late_report_that_comes_with_the_final_hash_is_flagged_before_the_match_ends`. `a_scan_that_never_ends_holds_the_last_turn_no_longer_than_a_missing_final_hash` holds the bound.

## Cost

Such a match has a turn or two more. An old report that comes just as those 2 s run out is still not compared, which P17 (divergence flagged) now says.
From format 4 its match is then `unconfirmed`, and never `agreed`. So is one whose scan had to do without a lost segment, or that dropped a report beyond a seat's allowance
(`a_match_with_a_report_that_was_never_compared_is_not_agreed`, `a_match_with_a_report_that_was_dropped_is_not_agreed`). A cheat gains nothing by that, since it could as well withhold its outcome.
