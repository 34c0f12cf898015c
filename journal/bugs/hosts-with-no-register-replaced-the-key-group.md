# Hosts that had lost the register replaced the key group by themselves

**State:** fixed. **Found by:** the simulator, as seed 720298 of `--mix plain,losses,forget`.

## How it showed

All three hosts of the key group lost their logs, and two of them kept the directory that names the cell's founding. An operator accepted the loss of the fourth host.
Five seconds later the three founded an empty key group, with no `init`, and a retried create was tied to a second match.

## Cause

After an accepted loss, a blank host that nobody knows to have run is taken for a new one, and does not count as an erased disk. But only the register knows who has run, and none of the three had it.

## Fix

That exception now needs a register that names a key group. A founding without one shows that it has been lost, so the cell waits for `init`.

## Test

`hosts_that_kept_only_their_founding_take_keys_only_after_init_though_the_last_that_knew_them_is_lost`.
