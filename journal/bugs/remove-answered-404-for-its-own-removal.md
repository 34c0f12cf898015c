# `remove` answered 404 for a host that it had just removed

**State:** fixed. **Found by:** a test on real processes, on a busy machine.

## How it showed

`admin remove 4` never succeeded, and its later attempts got a 404. Nothing else had asked for that removal.

## Cause

This is read from the code, since the log of the first attempt was not kept. The command records the removal, and then takes the host off the list of members.
The task that finishes decommissionings does the second step too. If it was quicker, the command found no such node.

## Fix

Once the removal is recorded, a node that is no longer listed counts as a success.

## Test

`hosts_that_died_one_after_the_other_are_removed_with_no_loss_accepted` failed so in one run of four. No test forces the race.
