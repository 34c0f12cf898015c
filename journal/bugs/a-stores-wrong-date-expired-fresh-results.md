# A store's wrong date expired fresh results and replays

**State:** fixed. **Found by:** an independent test of the store (S1).

## How it showed

The built-in store's machine was 20 days behind, and every host was right. The first sweep deleted every batch of the feed,
and the hosts then stopped archiving. With 10 days behind and a retention of 7, it deleted replays that were ten hours old.

## Cause

The cutoff came from the median of the hosts' clocks, but each object's date came from the store's clock alone. The code assumed that a store
refuses a clock which is 15 minutes from its own. The built-in store does not over TLS, and nothing makes a bucket do so.

## Fix

A match's ending and a batch of the feed are deleted only once the hosts' date for them has passed too. The built-in store also dates
an object by the later of its own clock and its writer's, which cures the other readers of its dates: the reservations of ids, the abandoned
uploads and the heads of the feed. [The design](../two-dates.md) has the options, and what is left.

## Test

`a_match_that_the_store_has_dated_too_early_is_kept_for_its_retention`, `a_batch_that_the_store_has_dated_too_early_stays_in_the_feed`
and `an_object_is_dated_by_the_later_of_the_stores_clock_and_its_writers`.

## Cost

One read for each match that expires. Each stream of the feed costs two reads and two listings a day, and one call to each host. No format changes.
