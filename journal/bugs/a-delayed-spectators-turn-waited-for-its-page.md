# A delayed spectator's turn waited for its page

**State:** fixed. **Found by:** the simulator.

## How it showed

In seed 1010021378, one turn reached a spectator 223 ms late, shortly after a drain, where the simulator allows 200. The players had theirs on time, and the drain had no part in it.

## Cause

A spectator whose delay reaches back beyond the edge's ring gets its turns from pages. The edge asked for a page only when a turn was due and no page held it.
That happens at the end of each page, and when a page expires after 20 s, as here. A host may read from its disk for 200 ms before it answers.

## Fix

When a client has every turn that it may see, the edge fetches the first one of the next 2 s that it lacks. A page that expires within that time counts as lacking.
An independent tester showed that a page which was fetched again kept its old date, and so was fetched at every write for 2 s. It is now dated anew.

## Test

`a_delayed_spectators_next_turn_does_not_wait_for_its_page` and `a_page_that_is_about_to_expire_is_fetched_again_only_once`.

## Cost

A page that is in use for long is fetched again after 18 s, and not after 20. A turn still waits for a page that a full cache has evicted early.
