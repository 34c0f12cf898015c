# A host that had been paused went on hearing a dead one

**Found by:** an independent test of the changes to force-closing.

## How it showed

Host 2 was paused for 40 s, and machine 5 died meanwhile. For 34 s more, `destroyed` was refused since node 5 was running, and surveys waited for it.

## Cause

The last probe from host 5 measured the pause as a round trip. The estimate doubled towards that in every period, with no new measurement, and so outgrew the silence.

## Fix

Each measurement moves the estimate once.

## Test

`the_estimate_does_not_go_on_growing_after_a_hosts_last_probe`.
