# `health` did not say that the feed waited for a host that had been given up

**State:** fixed. **Found by:** an independent tester of the archive.

## How it showed

A host rebooted beside a dead one that had been given up. The end of the feed was a 503 from then on, and `health` said nothing of it.

## Cause

The feed waits for any silent host that has not compared folders since the reboot, unless its loss is accepted. `health` left out those that are given up.

## Fix

It names the silent host, and says to start it or accept its loss.

## Test

`health_says_what_to_do_after_a_reboot_beside_a_dead_host_that_was_given_up`.

## Cost

`health` fails until one of those is done.
