# `drain` was allowed when it stopped or ended matches

**State:** fixed. **Found by:** an independent review (L8).

## How it showed

Two hosts of three were drained at once. A host was drained beside a dead one, because the third gave no report. The last gateway
was drained, and its match was abandoned.

## Cause

A node checked first and marked itself afterwards, took missing evidence for safety, and never counted places.

## Fix

A node shows in its report that it is asking, and then has a host check. Of two that ask at once, the lower id waits for the other
to give way. A host that is heard but gives no report may be needed and is not counted on. The nodes that stay must have places
for the cell's seats.

## Test

`of_two_hosts_that_are_drained_at_once_only_one_goes`,
`a_node_is_not_drained_if_the_others_may_not_keep_a_majority_or_hold_the_seats`.

## Cost

A gateway's drain needs a host that answers. A node's report holds its load.
