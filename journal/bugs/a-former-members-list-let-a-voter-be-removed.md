# A former member's list let a voter be removed

**State:** fixed. **Found by:** the simulator, in seed 905015.

## How it showed

Host 5 was cut off from its peers and replaced by host 2, but its API still answered. Host 2 then died while a second voter hung, so the leader stepped down.
The decommissioning of host 2 went through, although both other voters named it. Nothing was lost, since those two had the log.

## Cause

A removal took one view of each group, that of the latest term, and the leader's among those. With no leader the highest host id won, and that was host 5 with its old list.

## Fix

Unless the latest view is a leader's, every view that names the host stands in the way. So an old list can now delay a removal until its group has a leader.

## Test

`a_former_members_list_does_not_let_a_voter_of_a_leaderless_group_be_removed`.
