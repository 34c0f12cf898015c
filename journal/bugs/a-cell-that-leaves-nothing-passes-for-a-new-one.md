# A match gets a 404 if nothing is left of the hosts that held it

**State:** fixed. **Found by:** an independent review.

## How it showed

All three data directories of a cell were wiped. The hosts founded a new cell by themselves, and a match that had been live got a 404. Nobody had accepted its loss.

## Cause

A cell doubts unknown groups only if some disk shows that two others have forgotten.

## Fix

Each founding leaves an object in the archive. A host that finds another's there tells its cell before it calls anything absent. Unknown groups then get a 503 until
`accept-damage --untraced`. That covers machines with local disks that are lost together, under a bucket or archive volumes that are not.

If the archive is gone too, every byte that the hosts can read is as at a first start. The same holds for hosts that joined, took a group and were wiped while no other host
heard them. A new cell must deny an id that it never issued, so it denies these too. Only the id could tell them apart, by a proof that this cluster issued it. We first thought that
ids had no room for one. [They have](../issued-ids.md).

## Test

`a_cell_that_is_founded_again_on_its_archive_denies_no_match_until_that_is_accepted` and `a_match_is_not_denied_though_nothing_is_left_of_its_cell`.

## Cost

A cell that is founded again on an old archive needs one order before it gives 404s. Each host lists one more directory of the archive when it starts.
