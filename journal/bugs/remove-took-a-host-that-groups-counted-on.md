# `admin remove` took a host that groups counted on

**State:** fixed. **Found by:** an independent review (R6).

## How it showed

A host was removed while the other two hosts of its groups were down. The groups then waited for a host whose loss could
not be accepted. With all three removed, a live match got a 404 and was created again.

## Cause

`remove` counted only the groups that some running host reported.

## Fix

Every other host must answer, unless its loss has been accepted, or it has been given up and was last heard to hold no
replica. Two hosts that have restarted since the host stopped may have forgotten a group, so that takes `accept-loss`
too. `accept-loss` may name a removed host, since an old log can.

## Test

`a_host_is_not_removed_while_the_other_hosts_of_its_groups_are_silent`.

## Cost

With two dead hosts, neither can be removed until the other's loss is accepted. A host's status and overview have new
fields.
