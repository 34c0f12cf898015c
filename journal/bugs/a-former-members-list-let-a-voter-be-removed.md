# Old word from a cut-off host let a group's last copy be removed

**State:** fixed. **Found by:** the simulator, and an independent test on real hosts.

## How it showed

`remove` took the only host that had the last turns of a match, with no `accept-loss`.

## Cause

A removal kept one view of each group. With no leader that could be the list of a replica which had been replaced within the term. It also believed any host that had last seen the dead one empty, however long ago.

## Fix

Without a leader, every view that names the host stands in the way, and `health` prefers the view of a replica that the others name. A host counts as empty only if it was heard to be so while it was given up, and cannot have been taken back since.

## Test

`a_former_members_list_does_not_let_a_voter_of_a_leaderless_group_be_removed`, `a_host_that_a_cut_off_one_last_saw_empty_is_not_removed_with_a_groups_last_log` and
`a_leaderless_groups_members_are_not_those_that_a_replaced_replica_remembers`.

## Cost

An old list delays a removal until its group has a leader. Two empty hosts that die together block each other's removal, as others do.
