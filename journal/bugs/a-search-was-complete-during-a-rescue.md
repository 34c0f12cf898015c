# A search called itself complete during a rescue

**State:** fixed. **Found by:** an independent test of the store.

## How it showed

Eight searches in 4 s each lacked all 12 matches of a lost cell, and named no cell as incomplete.

## Cause

A search did not ask whether a rescue was under way.

## Fix

It lists the groups that have a copy with no leader, and is incomplete unless each has been rescued. The object `rescued` would not do, since a copy can turn up after it.

## Test

`a_search_is_incomplete_until_the_rescue_is_over`.

## Cost

One listing in each search for each lost cell that the searched one has succeeded.
