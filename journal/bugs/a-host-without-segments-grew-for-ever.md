# A host that could write its log but no segment was never replaced, and grew without limit

**State:** fixed. **Found by:** an independent review (S14).

## How it showed

With its `segments` directory failing, a follower's memory and log grew for as long as the run lasted, beside an unused
spare.

## Cause

Only a stalled log made a disk count as dead, and a replica that had stopped applying went on accepting entries.

## Fix

A disk also counts as dead once its segments have failed or hung for `--replace-after-s`. A replica that has stopped
applying takes 16 MiB more of entries, and then none.

## Test

`a_host_that_can_write_its_log_but_no_segment_is_replaced`,
`a_replica_that_can_apply_nothing_takes_only_so_many_more_entries`.

## Cost

Past that limit the replica no longer counts towards its group's majority.
