# A cut link kept a sealed key group from being replaced

**State:** fixed. **Found by:** the simulator's seed 9001342 of `plain,departures,losses,forget,witness`.

## How it showed

A sealed key group is not replaced, so creates with a key get a 503. The host with the lowest id cannot reach one other host.

## Cause

Only that host proposes a key group, and it must hear every host's vote itself.

## Fix

A host that hears every vote says so in its status, and the lowest host takes its word. Another host could have proposed instead, but two proposals could then race, and the loser's keys would be forgotten.
If no host reaches all the others, the cell still waits.

## Test

`a_sealed_key_group_is_replaced_though_the_lowest_host_cannot_reach_another`. It first passes without the trigger.
