# A zone that was cut off passed for two, after a new host or a new name

**State:** fixed. **Found by:** an independent test of the archive.

## How it showed

With folders, a cut-off zone gained a host with another `zone`, or restarted one with another. It then gave out results, while the feed in the other two zones said that its reader had caught up.

## Cause

A write counted zones by its host's present list. The other zones had heard of neither change, and still believed the covers.

## Fix

A write keeps a withdrawn cover true until a host outside it, which has had a cover itself, has saved the withdrawal or been checked against. A new host takes no object while only one covered zone of three has recorded it. Neither rule waits once all the other zones' hosts are given up.

## Test

`a_zone_that_is_renamed_keeps_its_covers_true_until_another_has_heard` and `a_newcomer_that_only_one_zone_of_three_has_recorded_takes_no_object`.

## Cost

Adding or renaming hosts no longer lets a lone zone archive. A cell that has shrunk to two zones needs both for some seconds more, until they have heard each other's withdrawals.
