# A replaced replica force-closed a group that had two intact disks

**Found by:** an independent test of how a cell heals.

## How it showed

Host 3 was cut off and replaced, and then host 1 died and was replaced, so the groups were on 2, 4 and 5. Host 2 died, host 3 returned, and machines 1 and 2 were truthfully reported as destroyed. All 12 matches were aborted, although hosts 4 and 5 had every turn.

## Cause

An active replica said that its group had stopped if its own log named two lost voters. Host 3's log was long out of date. The automatic force-close believed any one such view, and so did `accept-damage`.

## Fix

Only a complete survey says that a group has stopped. An active replica whose log names too few remaining voters leaves Raft and surveys again, and a stopped replica reports the voters of the best log. The verdict is withdrawn while a later survey waits for a host.

The automatic force-close goes only by such surveys, and by none that passed over a host which is back. A host of 0.4 still guesses, and force-closes by itself, so the bug lasts until every host is upgraded.

Three things went wrong on the way:

- The first rule needed most voters destroyed in every replica's view. An independent test showed that a replaced replica then blocks a rightful force-close.
- With four voters and two lost, no committed entry is missing, so the survey would have let the replica go on, and it would have surveyed again for ever. So the survey also asks whether the best log's voters can ever make a majority.
- The first version searched the other disks for pieces before it gave its verdict. An `accept-damage` straight after `accept-loss` was then refused. The search is now left out when no host that answered has any damage.

## What it costs

A group that has lost two disks can be force-closed only once every other host has answered or been accepted as lost. `health` names the hosts that it waits for. No format changes.

## Test

`a_replaced_replica_cannot_force_close_a_group_that_has_two_intact_disks`, `a_replaced_replica_names_the_true_voters_of_a_group_that_has_stopped`, and the tests in `dead_hosts.rs`. `a_group_can_be_force_closed_as_soon_as_two_losses_are_accepted` guards against the last mistake.
