# Callers of the API kept trying the same dead hosts

**State:** fixed. **Found by:** the audit (`seven`, seed 601).

## How it showed

The first two hosts of the load tester's list were dead for good, and it got no answer for seven replays.

## Cause

It avoided a host for 3 s after a failure, and waited as long for a connection. So by the time that the second had failed, the first was its choice again.

A node that called another cell had the same flaw, found by reading. It forgot a failure after 10 s, and a request has time for four dead hosts. If its first
four were dead, each request that came after a lull failed. The `admin` commands and the console call one address, and etcd's client takes its endpoints in turn.

## Fix

Both now try a host that has failed after all that have not, and the latest to fail last, until it answers again. A node forgets a failure after a week.

## Test

`a_living_host_is_found_however_long_the_dead_ones_take_to_fail`, `hosts_that_failed_are_tried_last_even_when_they_are_no_longer_suspected`.

## Cost

A caller does not go back to a host that has returned until the others fail, so their calls may be spread less evenly.
