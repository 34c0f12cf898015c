# A group lost a committed entry with a log that it had set aside

**State:** fixed. **Found by:** the simulator's seed 9078210 of `plain,losses,forget,witness`.

## How it showed

Hosts 2 and 3 had committed an entry that host 1 lacked. The group recovered without host 3, whose loss had been accepted. Host 2 was then wiped, and host 3 returned.
The group went on from host 1's log, with a hold, where it should have stopped.

## Cause

The log of a host that was passed over counts as wiped. But a doubt is dismissed if it is older than the replica's invitation, and host 3 still had one from an earlier wipe. That dismissed the new one too.

## Fix

An answer whose log is set aside no longer says since when its host has been sound.

## Test

`a_log_that_is_set_aside_counts_as_lost_though_its_host_is_past_an_older_doubt`, which failed first.

## Cost

Such a group now stops for `accept-damage`, as it did without the earlier wipe.
