# A viewer began its download again

**State:** fixed. It was the known issue `viewer-restarts-a-download`.

## How it showed

A slow viewer's download of a snapshot started again when a newer snapshot appeared. One took 47 s instead of 26.

## Cause

There were two. An origin fetched only the newest snapshot, so it denied the parts of one that another origin had offered. And after any failure of a part, even a 503,
the viewer asked for the offer again and took the newer one.

## Fix

An origin that is asked for an older snapshot's part asks its edge for that snapshot. Anybody with the broadcast's ticket can name any turn, so it fetches one at a time, waits a second before the next,
and counts the bytes against its allowance. A viewer keeps to its snapshot until a part is denied or wrong, or has failed four times.

A snapshot that the match no longer has is still denied, and its viewer then begins again.

## Test

`an_origin_serves_the_snapshot_that_another_offered_before_a_newer_one_came` and `a_viewer_keeps_to_its_snapshot_while_an_origin_fetches_it_and_leaves_one_that_is_gone`.
