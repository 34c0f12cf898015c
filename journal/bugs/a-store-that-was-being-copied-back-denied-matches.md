# Archived matches got a 404 while an emptied store was copied back

**State:** fixed. **Found by:** an independent test of the operator's tools.

## How it showed

A whole backup was copied into an emptied store, in order of name. Once `cells/` and `feed/` were there, `health` passed, and matches got a 404 until `replays/` had followed.

## Cause

Everything that a host looked for is in those first two folders.

## Fix

Before a host takes a store into use again, it looks for `whole/<cell>`, an empty object that comes after every match in order of name. If it has seen the store without a mark, it also looks for the statuses that the last batch of the feed names.

That is exact for a copy in order of name, and for one that leaves `cells/` to the last, as the manual now says. A copy in any other order can still bring all of these before some other match.
Only reading the whole archive, or demanding an order for every store that is put right, would close that. The first takes hours, and the second would accept whatever the copy still lacked.

## Test

`a_store_that_is_being_copied_back_denies_nothing_until_it_is_whole`.

## Cost

One write and one read at a host's start, and up to 34 reads a round while an emptied store is filled. A store that is brought back without `whole/` needs `accept-archive`. No format.
