# A gateway passed `accept-loss` and `accept-damage` to a host that could not safely refuse them

**State:** fixed. **Found by:** a review of the orders.

## How it showed

It was found by reading. A host of a02fbb64 tells those of d10dfc9b before it refuses either order, and they obey, which can change saved turns.
An operator who asked an upgraded gateway, or a node of another cell, could reach such a host.

## Cause

Only the host that carried the order out checked the cell's formats.

## Fix

A node that forwards either order first makes the same check, and answers 409 if that bars the order and a host's newest format is 2.
Every other order is forwarded, so a cell of a02fbb64 can still be given both. The check sees only the nodes that answer within 0.9 s.

## Test

`a_host_of_format_2_is_passed_an_acceptance_of_a_loss_only_once_none_of_format_1_runs` and `an_order_that_format_1_bars_is_not_forwarded_to_a_cell_with_a_host_of_format_2`.

## Cost

A round of reports, unless the order is for the gateway's own cell and that has left format 1.
