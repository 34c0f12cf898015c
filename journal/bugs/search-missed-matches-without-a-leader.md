# A search missed matches that no leader held, and did not say so

**State:** fixed. **Found by:** an independent review, on real processes.

## How it showed

One host of a group was dead and two were wiped, or a match was cut off while its host could not reach the bucket. A search lacked the match, and `incomplete_cells` was empty.

## Cause

A sealed group is in no listing. And only three silent hosts were thought able to hide a group, though one may be on two disks, and a host that answers may have forgotten it.

## Fix

A cell is incomplete while a cut-off waits for the archive, or two hosts that are not lost are silent or in doubt. We tried counting a loss without a trace too, but that outlasts a zone's wipe until an operator accepts it.

## Test

`a_search_is_incomplete_while_a_groups_hosts_are_silent_or_have_forgotten_it` and `a_search_is_incomplete_until_a_match_that_was_cut_off_is_archived`.
