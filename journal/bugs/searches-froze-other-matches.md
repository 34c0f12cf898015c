# Searches froze other matches, and made a cell refuse creates

**State:** fixed. **Found by:** an independent test of the API's guards.

## How it showed

With 17,500 ids that are slow to fold, 32 callers of `/v1/search` kept a duel waiting for up to 10 s. In a cell that was three quarters full,
16 callers made most creates fail with `overloaded`.

## Cause

A search folded every name on the replica thread in one go, and 64 searches could run between two turns. That time also counted as the cost of live matches.

## Fix

Listings and searches go in steps of about 1 KiB of names. The replica thread gives surveys a millisecond of each iteration, in turn, and leaves that
time out of admission. Overviews and copies of timelines are surveys too.

Keeping folded names was the other option. It takes up to eleven times their memory, and the first search after a failover would still fold them all.

A match's status is built when its group confirms its leader, and still counts as the cost of live matches. A key has at most 512 of those at a host.

## Test

`a_long_search_gives_way_to_other_work`, `searches_do_not_count_as_the_cost_of_live_matches` and `a_call_overtakes_the_overviews_that_wait_at_the_host`.

## Cost

A search copies the names that it reads. One whose host loses a group meanwhile calls its cell incomplete.
