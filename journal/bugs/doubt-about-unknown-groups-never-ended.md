# Once two disks had forgotten together, no order brought 404s back

**State:** fixed. **Found by:** an independent review.

## How it showed

After such a loss, every id of an unknown group got a 503 for the life of the cell. `accept-damage` ended that for one group at a time, and nothing could list the groups.

## Cause

The register had one flag for the loss, and a flag that hosts merge can never be cleared.

## Fix

The register has a number for each such loss, and those that are accepted. `accept-damage --untraced` accepts the present ones. It names a digest of them, so a late copy of the
order accepts no later loss.

## Test

`one_order_gives_up_every_group_with_no_trace_but_none_that_is_lost_after_it`.

## Cost

A new flag and route, `POST /v1/cluster/accept-damage`, and about 20 bytes in the register for each host that notes a loss.
