# A leader that no edge could reach kept its matches

**State:** fixed. **Found by:** an independent review (K4, A4).

## How it showed

With one link cut between the only gateway and the leader, its players got no turn for as long as the cut lasted, and
`health` passed.

## Cause

Nothing looked at the links between edges and hosts. The simulator's operator had been taught to mend that link.

## Fix

Hosts tell each other which edges ping them. One that hears no edge which takes clients for 1.5 s, while a peer does,
counts as unreached. So it hands its groups over, does not take them back, and fails `health`. The simulator's operator
no longer mends the link.

At first such a host took no replicas either. One gateway that had once had a player, and reached only one host of three,
then kept every match from being created. An independent review found that. An unreached host now takes replicas,
but only if no reached host is as well placed, since a further review found groups with no follower that could take over. That review also
found that an unreached leader kept its groups if every disk was slow. It now hands them over, which can take 3.6 s on such disks.

It also stayed if every reached follower was degraded, since only a healthy host was chosen or would accept. A degraded follower now takes over
from an unreached leader if no better one can, provided that it keeps up and answers within 2 s. One that does not counts as failed.

## Test

`a_leader_that_the_only_edge_cannot_reach_hands_its_matches_over`,
`hosts_that_a_gateway_cannot_reach_take_replicas_but_do_not_lead`,
`groups_are_founded_on_hosts_that_the_gateway_reaches_while_there_are_enough`,
`a_leader_that_the_gateway_cannot_reach_hands_over_though_every_disk_is_slow`,
`a_leader_that_the_gateway_cannot_reach_hands_over_to_a_degraded_follower` and
`a_degraded_host_keeps_the_group_until_the_gateway_reaches_a_better_one`.

## Cost

If the edges that have had players reach only one host, it leads every match until that is mended. Spreading replicas over zones
comes before reach, so a group may still have no reached follower, and then waits for the link.
Ten more small messages a second between each two hosts. The format of the
messages between hosts changed.
