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
then kept every match from being created. An independent review found that. An unreached host now takes replicas.

## Test

`a_leader_that_the_only_edge_cannot_reach_hands_its_matches_over`, and
`hosts_that_a_gateway_cannot_reach_take_replicas_but_do_not_lead`.

## Cost

If the edges that have had players reach only one host, it leads every match until that is mended.
Ten more small messages a second between each two hosts. The format of the
messages between hosts changed.
