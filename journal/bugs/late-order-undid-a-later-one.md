# A late copy of `give-up` or `accept-loss` could undo a later order

**State:** fixed. **Found by:** an independent review (A2).

## How it showed

A `give-up` was undone with a 200, and the host was later given up again with no new order.

## Cause

A copy that waited in a broken connection got a newer version than the order that had overtaken it.

## Fix

The node that takes the request first reads the version of the decisions about that host, and puts it in the order. A
host refuses an order if something has been decided since. An order that changes nothing raises the version too.
`accept-damage` names the group's term, and is refused in a later era.

## Test

`a_late_copy_of_an_order_does_not_undo_a_later_one` and `a_late_copy_of_the_order_does_not_accept_a_second_loss`.

## Cost

Each of these orders takes one more round of calls. The calls between servers changed.
