# An heir gave wrong and slow answers for a retired cell

**State:** fixed. **Found by:** an independent test of a league of several cells.

## How it showed

Just after a retirement, the cell's feed and searches were empty and claimed to be whole. A retried create got a 404. With one host of the heir down,
each status took 8 s, and forks over 30 s.

## Cause

A host answered before it had heard that it was the heir. Passes asked the retired cell for its edges. Lookups sought a leader for a group that the heir never had.

## Fix

Reads of the feed and searches carry the retirements that the asking node knows. A host that lacks one gives a 503, or calls its cell incomplete.
Passes take the heir's edges, and an inherited match is sought only in the archive. A retired cell's listing is empty.

## Test

`hosts_that_do_not_know_that_they_are_heirs_give_no_page_as_whole`, `a_retry_whose_key_outlives_its_matchs_cell_gets_the_match` and
`an_heir_that_lacks_a_host_seeks_no_leader_for_an_inherited_match`.

## Cost

The list of retirements is a field of format 3, which older hosts do not get.
