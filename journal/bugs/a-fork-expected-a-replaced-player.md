# A fork expected a player who had been removed and replaced

**State:** fixed in format 4.

## How it showed

A player gave an outcome and was dropped. In a pause it was removed, and its seat was assigned. A fork of that pause waited for it.

## Cause

A fork undid the assignment by reading the result. That lists one exit for each former occupant, and this one's was the drop.

## Fix

[The ledger of seats](../ledger-of-seats.md) has the drop, the removal and the assignment as three entries, and the fork keeps the first two.

## Test

`a_dropped_player_who_is_removed_and_replaced_in_the_last_pause_stays_gone_in_a_fork`.
