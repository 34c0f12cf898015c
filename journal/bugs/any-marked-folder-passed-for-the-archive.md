# Any folder with a mark passed for the one that its host had

**State:** fixed. **Found by:** an independent tester of the operator's tools.

## How it showed

Six hosts moved into one shared folder, by the runbook. The first was given its share and marked the folder, and the others then left their own behind.
`health` passed, and 2,937 of 4,000 replays got a 404. So did the newer replays of a cell that came up on an earlier copy of its shared folder.

## Cause

A host recorded nothing of a folder but that it had a mark. Old folders were filled from the others, but nothing noticed if those were old too.

## Fix

A host counts its writes in the folder and in its data directory, before it confirms them. For that host, a folder with a lower count has no mark. So the rules for
empty folders apply: one is filled from the others and denies nothing meanwhile, and two wait for an operator.

A write that a host confirms while its folder is being filled raises the count in the data directory alone. A first version did not count those, and a tester lost replays that were
under a mount point when the volume came back. Repair's further copies are still not counted there.

A count begins at a random number, so a volume from before a wipe does not pass for the later one.
The count cannot show that a folder is old if the data directory was wiped or restored with it, or if the count is damaged or could not be written. Such a folder is compared
with the others as before.

## Test

`an_earlier_copy_of_the_shared_folder_is_not_the_archive`, `hosts_do_not_leave_their_folders_for_a_shared_one_that_lacks_their_objects`,
`a_volume_that_comes_back_is_behind_what_its_host_has_stored_without_it`.

## Cost

Two more syncs for each write to a folder, one of them in the data directory. Writes at the same time share them. Six hosts on a busy machine archived
1,000 matches in 16.9, 16.9 and 18.8 s without them, and in 17.8, 18.2 and 19.3 s with them. Two folders that are restored together take
`accept-archive`, even if a third has everything. So does a volume that comes back after its host has archived matches without it, if another host has been lost meanwhile. There is a new file in the folder and one in the data directory.
