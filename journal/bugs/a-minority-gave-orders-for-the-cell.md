# Hosts that were cut off gave orders for the whole cell

**State:** fixed. **Found by:** a review, and an independent test of the operator's tools.

## How it showed

A lone zone gave another up, and archived results that the others' feed passed over. Orders at a lone host, even refused ones, undid later orders when the cut healed.

## Cause

An order succeeded if one host acted, and every silent host was excused.

## Fix

`give-up`, its undoing and `decommission` need most hosts, in more than one zone, both before any is told and to succeed. An accepted loss does not lower the number that it takes to give a host up.

## Test

`neither_a_minority_nor_one_zone_gives_a_host_up` and `a_lone_host_accepts_every_loss_but_gains_no_say_by_it`.

## Cost

Those commands get a 503 while half of the hosts are down.
