# Hosts deleted the last copies of matches while they reported the store as emptied

**State:** fixed. **Found by:** an independent test of the store.

## How it showed

The store was emptied while five archived matches lingered on their replicas. `health` failed at every host, and the matches were released 25 s later all the same. After `accept-archive` they got a 404.

## Cause

The store was checked when a match was stored, and never again before its release.

## Fix

Each host tells its core every second whether it doubts the store. A leader releases no archived match while it does. Under a new mark, it offers those that linger to the archive again.

Looking for each match once more at its release would have doubled its reads, and the store can as well be emptied a moment after that.

## Test

`a_match_stays_while_its_store_is_doubted_and_goes_once_that_is_put_right` and `a_match_that_lingers_is_archived_again_in_a_store_with_a_new_mark`.

## Cost

After `accept-archive`, the feed may repeat the results of the matches that lingered, as it does after a failover. A host notices an emptied store within about 6 s, and may release matches until then. No format.
