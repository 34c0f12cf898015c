# Matches were archived under the mount point of a volume that had just gone

**State:** fixed. **Found by:** an independent tester of the archive's folders.

## How it showed

A shared folder's volume went away for some seconds under three running hosts. Of 50 matches that ended meanwhile, up to 4 got a 404 once it was back, while `health` passed.

## Cause

A write went by the host's last verdict on its folder, which could be a second old, and made the directories that it did not find.

## Fix

A host that takes its folder for the right one looks at the mark and the stamp before and after each write, and fails the write if they are gone. The match stays on its replicas.

## Test

`nothing_is_stored_under_the_mount_point_of_a_volume_that_has_just_gone`.

## Cost

Two more readings of a small directory and a small file for each write to a folder.
