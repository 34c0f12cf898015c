# A host was removed just after it had been given a new group

**State:** fixed. **Found by:** the simulator's seeds 44 and 311 of `plain,departures,founding`.

## How it showed

Three hosts of five were decommissioned at once, during a partition or an outage. One was then removed although a new match's group counted on its log.

## Cause

Each host refuses a request that leaves fewer than three, but different hosts had taken different ones. A new group then takes a host that is leaving, and one did
between the answers that cleared that host and the command to remove it.

## Fix

While fewer than three would stay, no leaving host is removed unless its loss has been accepted. The command says to add a host, or to take one back.

## Test

`no_host_is_removed_while_it_may_be_given_a_new_group`, which failed first.

## A sibling

In seed 941058 of `plain,departures` a host said that it held nothing while its proposal for the key group was still unheard. It took that group up, and was then removed.
A proposal now counts as a group. `a_host_that_has_proposed_the_key_group_is_not_removed` failed first.
