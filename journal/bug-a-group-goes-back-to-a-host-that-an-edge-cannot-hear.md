# A group goes back to a host that an edge cannot hear

**State:** open. **Found by:** an independent review (N5).

## How it showed

A host returned, and then lost its path to one edge. It got its groups back 1.8 s later, and that edge's clients had no turns for up to 1.6 s,
until they had moved. See [the check of the promises](audit.md).

## Cause

A leader hands a group back to its home if any edge with players reaches that host. It does not ask about the edges that its own matches use.

## Fix

None yet. A leader could wait until every edge of its matches pings the home.

## Test

`a_group_is_not_handed_back_to_a_host_that_one_of_two_edges_cannot_hear` is expected to fail.

## Cost

None yet.
