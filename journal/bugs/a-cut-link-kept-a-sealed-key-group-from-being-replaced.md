# A cut link kept a sealed key group from being replaced

**State:** open, as `sealed-keys-await-a-link`. **Found by:** the simulator's seed 9001342 of `plain,departures,losses,forget,witness`.

## How it showed

A sealed key group is not replaced, so creates with a key get a 503. The host with the lowest id cannot reach one other host.

## Cause

Only that host proposes a key group, and it must hear every host's vote itself.

## Fix

None has been tried. Another host could propose, but two proposals could then race, and the loser's keys would be forgotten.

## Test

`a_sealed_key_group_is_replaced_though_the_lowest_host_cannot_reach_another`, which is expected to fail. It first passes without the trigger.
