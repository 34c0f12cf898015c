# One backup stopped a group whose third voter had never been heard

**State:** fixed. **Found by:** the simulator, as seed 1030032570 of `--upgrade`.

## How it showed

Host 1 was rolled back, and host 3 was restarted with its marker. Their group then asked for `accept-damage`, since host 4, which had only been deaf, said that it too might have lost entries.

## Cause

Host 4 was new and deaf, and host 2 had been silent for long enough to be given up. So the group was founded with an absent voter, and host 4 seemed the likelier to come.
But the founder had never heard it, and its invitation named no incarnation. Only an invitation shows that a disk was blank *before* the group began.
So for all that the hosts could tell, host 4 had saved turns with host 1 and had then been wiped. The stop was right, and the choice of voter was not.

## Fix

A host that has never been heard is the last choice for an absent voter. A given-up one does as well, since the leader replaces it as soon as the new host is up.

The survey is unchanged. It could argue that host 4 cannot have joined without host 3's answer, but that fails if host 3's loss was accepted meanwhile, by an order that both disks have forgotten.

## Test

`one_backup_stops_no_group_that_was_founded_while_a_new_host_had_yet_to_start`. `a_group_goes_on_after_one_rollback_beside_a_host_that_was_deaf` is the seed.

## Cost

Such a group needs one change of members when the new host comes up. A cell that `init` founded with two of three hosts has no other choice.
Until its third host has joined a group, that one is a blank replica, and a second that forgets [stops the group](../../docs/guarantees.md#a-group-that-may-have-lost-a-turn-stops).
