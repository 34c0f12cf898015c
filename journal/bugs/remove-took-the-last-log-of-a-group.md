# `admin remove` took the host that had the last copy of a live match

**State:** fixed. **Found by:** an independent tester of the operator's tools.

## How it showed

The other two hosts of a group were accepted as lost, or came back blank. The third stopped, with its disk whole. `remove` took it with no `accept-loss`, and the match got a 404 once the others had restarted.

## Cause

The check counted only hosts that answered with a new epoch as having forgotten. Lost hosts give no answer. A host that outlives its partners leaves them out of its last word, or takes up their new epochs, though they have not got its log back.

## Fix

A host counts as forgetful if it gives no testimony or is in doubt. Each host's status says how many partners of one group it has given up on, and those count too. Nothing is removed while a group is known only by its name.

## Test

`a_host_is_not_removed_once_the_other_hosts_of_its_groups_are_lost`, `a_host_is_not_removed_while_the_other_hosts_of_its_groups_are_blank`.

## Cost

One more field in the status. A dead host that still held replicas needs `accept-loss` before `remove` if two others have been lost, removed or restarted since, though they may have shared no group with it.
