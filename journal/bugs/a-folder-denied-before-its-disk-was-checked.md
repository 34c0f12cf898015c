# A folder denied matches before the other hosts had checked its disk

**State:** fixed. **Found by:** reading the known issue `archive-backup-unnoticed`, which counted these cases among those that nobody can decide.

## How it showed

Two hosts had the only copies of a match. One rebooted on a backup, and the other with an empty folder or on a backup too. A host knew that the first had once saved more, and yet the replay got a 404:

- **Until that host had said so.** If the empty folder was filled and marked in that time, the 404 stayed for good. So it did if the second backup was exposed over 2 s after the first.
- **After a crash** just when the old host had been told. Its log had taken the other's word in, so no later run was shown anything, and the archive had yet to save it.

## Cause

Hosts' cores exchange what they know of each other's disks, and their archives compare folders. Nothing ordered the two. The archive only polled the core, which published its finding up to 100 ms after it had logged it.

## Fix

The core records whose register it has seen in this run. Its driver tells the archive that, and whether the disk is old, **before** it writes the log. An old disk leaves a reminder in the data directory right then. A crash before that loses nothing, since the next run is shown the same.

A host that may be on a backup says which hosts have checked its disk. Until the hosts that answer have all checked each other, no object is called absent, the feed gives no empty page, a wiped folder is not marked, and no restore is forgotten.
A host counts as having compared folders only once it has checked the disk too, so the feed's wait for a silent host covers that.

We did not put the whole folder in doubt meanwhile. A host that rebooted beside a dead one would then list nothing of the feed, though it has results to give.

## What is left

A host's check counts as of when it was sent. If a frame of the earlier process reaches it only after that, no host knew until then, and the old host is told with the next register.

## Test

`an_empty_folder_denies_no_replay_before_a_host_that_knows_of_a_backup_has_said_so`, `two_backups_deny_no_replay_before_each_has_been_exposed`, `a_host_that_crashes_as_its_disk_is_exposed_denies_no_replay`.

## Cost

A 404 from folders takes one more call to each host, made beside the last. After a reboot it is a 503 until the hosts' own links are up. The replica thread of an exposed host waits for one sync of a directory.
