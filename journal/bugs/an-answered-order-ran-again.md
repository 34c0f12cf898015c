# An order that had been answered ran again, and undid a later one

**State:** fixed. **Found by:** an independent review (K1, A2, L3).

## How it showed

A leader was cut off for 7 s while an official resumed a match and then paused it. Both orders got a 200. When the link healed,
the match resumed by itself.

## Cause

A node that gives up on a silent host repeats its call at another, and the kernel goes on resending the first copy. `Pause`,
`Resume` and `Remove` carried nothing by which the room could tell that copy from a new order.

## Fix

The room counts orders to pause or resume, even those that change nothing. The node that takes a request reads the count and names
it in the order, and the room refuses an order that names an older one. `Remove` names the seat's generation of passes, so it
cannot take out a substitute. An order that is too early is refused before it is sent, since a copy could arrive once it no longer
is.

No server can tell a request that was held up before it reached any node from a new one. So a caller may send the count itself, as
the console does for a pause.

## Test

`a_late_copy_of_an_order_to_pause_or_resume_undoes_no_later_order` and
`a_late_order_to_remove_a_player_does_not_remove_its_substitute`. The simulator's officials now deliver every earlier order again
after each answer.

## Cost

An order, and `end`, take one more commit. The room's checkpoint, its notes and the calls between nodes changed. The status has
`room.pause_orders`. `resume` and `remove` now refuse a body that they do not understand.
