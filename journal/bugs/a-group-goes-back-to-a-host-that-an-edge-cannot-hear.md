# A group went back to a host that an edge could not hear

**State:** fixed. **Found by:** an independent review (N5).

## How it showed

A host returned, and then lost its path to one edge. It got its groups back 1.8 s later, and that edge's clients had no turns for up to 1.6 s,
until they had moved. See [the check of the promises](../audit.md).

## Cause

A leader handed a group back to its home if any edge with players reached that host. It did not ask about the edges that it served itself.

## Fix

Each host tells the others which of the cell's edges have pinged it in the last 200 ms. A group goes home only if that list has every edge
which reaches its leader and has had players or spectators. A leader that must hand over prefers a follower for which the same holds.

## Test

`a_group_is_not_handed_back_to_a_host_that_one_of_two_edges_cannot_hear`, `a_group_goes_home_once_its_spectators_edge_hears_the_home`,
`an_edge_that_never_had_a_client_keeps_no_group_from_its_home` and `a_degraded_leader_hands_over_to_the_follower_that_every_edge_hears`.

## Cost

While such a link is cut, the other hosts lead that host's groups. The message about edges has a second list, and an idle cell sends it too.
