# No match was created while one host of three was dead and another was slow

**State:** fixed. **Found by:** the simulator, as seed 1040036067 of `--officials --quitters`.

## How it showed

Host 3 was destroyed, and each sync of host 2 took 191 ms. The match that was running played on, but a create got `Unavailable` for 30 s, until the run ended.
The `accept-loss` before it had no part in that.

## Cause

Host 1 was home to no group, so it had to found one, and a founding took a second host that was up. A write can wait for two syncs, so host 2 was degraded whenever it was busy.
The retries of the create kept it so, since each writes to the key group.

## Fix

If no other host is up and has room, a founding takes a degraded host as its second voter. That host must have room and respond within 2 s, which is the rule that handovers already had for their last resort.

## Test

`a_group_is_founded_with_a_slow_host_if_the_third_is_dead`. `no_group_is_founded_with_a_host_whose_disk_hangs` holds the other side of the rule.
`a_create_succeeds_once_its_cell_has_gone_on_after_a_loss` is the seed.

## Cost

Such a match's turns are as late as the slow disk makes them, like those of the cell's other matches. A cell in which every running host is degraded still takes no match, since none should lead it.
