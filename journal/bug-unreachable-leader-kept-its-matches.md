# A leader that no edge could reach kept its matches

**State:** fixed. **Found by:** an independent review (K4, A4).

## How it showed

With one link cut between the only gateway and the leader, its players got no turn for as long as the cut lasted, and
`health` passed.

## Cause

Nothing looked at the links between edges and hosts. The simulator's operator had been taught to mend that link.

## Fix

Hosts tell each other which edges ping them. One that hears no edge which takes clients for 1.5 s, while a peer does,
counts as degraded. So it hands its groups over, does not take them back, and fails `health`. The simulator's operator
no longer mends the link.

## Test

`a_leader_that_the_only_edge_cannot_reach_hands_its_matches_over`.

## Cost

If the edges with players reach only one host, no new group can be founded until that is mended.
Ten more small messages a second between each two hosts. Such a host gets no new replicas either. The format of the
messages between hosts changed.
