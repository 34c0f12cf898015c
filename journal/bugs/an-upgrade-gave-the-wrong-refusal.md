# During an upgrade, requests of format 2 got a 503 or a 400, and not the 409

**State:** fixed. **Found by:** an independent test of a cell with two builds.

## How it showed

`start`, `inputs` and `assign` waited 8 s for a 503. A create with an open seat, or with 1 or 12 seats, got a 400.

## Cause

Only the leader checked the format, and an old one cannot. An order that it could not read was retried as in a failover.

## Fix

A call that cannot be said in the other node's format is a conflict, and is not retried. Such a create first asks for the cell's format.

## Test

`orders_of_format_2_get_a_409_though_the_leader_is_too_old_to_read_them` and
`a_match_of_format_2_is_refused_before_it_is_placed_in_an_older_cell`.

## Cost

Such a create takes one more call. A node that is kept to format 1 refuses it for every cell.
