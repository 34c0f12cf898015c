# Archived matches got a 404 while an emptied store was copied back

**State:** fixed. **Found by:** an independent test of the operator's tools.

## How it showed

A whole backup was copied into an emptied store, in order of name. Once `cells/` and `feed/` were there, `health` passed, and matches got a 404 until `replays/` had followed.

## Cause

Everything that a host looked for is in those first two folders.

## Fix

In every check of its store, a host that has once stored it looks for `whole/<cell>`, an empty object that comes after every match in order of name. If it has seen the store without a mark, it also looks for the statuses that the last batch of the feed names.

At first it looked only before it took a store into use again. An independent test of that fix started the store in mid-copy. An outage raises no doubt, so no host looked, and 18 of 20 matches got a 404.
A store of 0.4 or 0.3 has no such object, and no host has recorded one, so none is missed. If a store in use loses it together with the host's check-in, the host voids the mark as before, since older hosts learn of a restore only from that.

That is exact for a copy in order of name, and for one that leaves `cells/` to the last, as the manual now says. A copy in any other order can still bring all of these before some other match.
So can a host that first starts in mid-copy, on this version or on an empty disk, since it stores `whole/<cell>` itself.
Only reading the whole archive, or demanding an order for every store that is put right, would close that. The first takes hours, and the second would accept whatever the copy still lacked.

## Test

`a_store_that_is_being_copied_back_denies_nothing_until_it_is_whole` and `a_copy_that_no_host_saw_begin_denies_nothing_until_it_is_whole`.
`a_store_of_an_older_release_does_not_pass_for_part_of_a_copy` and `a_backup_from_before_an_upgrade_has_its_mark_voided` guard what must not change.

## Cost

One write at a host's start, one more read in each check and each round, and up to 34 reads a round while an emptied store is filled. A store that is brought back without `whole/` needs `accept-archive`. No format.
