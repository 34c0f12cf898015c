# A host that knew its disk to be old vouched for its folder

**State:** fixed in part. **Found by:** an independent tester of the runbook.

## How it showed

Ten matches were archived on two hosts. One came back on a backup of its whole disk, and logged that. The other came back without its archive volume, and marked the empty folder. `health` passed, and the replays got a 404.

## Cause

A folder that is restored with its data directory has the right stamp, and what the core knew of the disk never reached the archive.

## Fix

The archive is told if the restart marker or a witness shows the disk to be old. Until a host has compared its own whole folder with that one, it takes it for a second empty folder, and so waits for its volume or an order.
`accept-damage` covers a wiped host beside an old one, as it does two wiped hosts.

A mere reboot does not count, since every power cut that broke one disk would then need an order. No server can tell a backup from a reboot unless a witness shows it.
Nor do two old disks wait for each other, since neither folder is seen to lack anything. That could be mended where both are known to be old, by having them wait for an order. We have not tried it.

A second tester found three more ways, which are open too. A host that only a witness has shown to be old saves that up to 10 s later, so after a restart in that time nobody knows it.
An earlier copy of a folder passes as whole beside a blank data directory, which has no count to judge it by. And a host that may have the last copies, after another's loss or a move,
vouches for its own folder though it knows it to be old. Each has a likely fix that costs another order, and we have tried none.

## Test

`an_empty_folder_waits_for_its_volume_beside_a_disk_that_is_known_to_be_old`, `accepting_the_damage_of_an_old_disk_and_a_wiped_one_covers_the_wiped_folder`.
These are expected to fail: `two_disks_that_are_known_to_be_old_deny_no_replay`, `an_empty_folder_beside_a_backup_that_nobody_knows_to_be_old_denies_no_replay`,
`an_empty_folder_beside_an_earlier_copy_on_a_blank_host_denies_no_replay`, `an_old_disk_that_had_the_last_copy_denies_no_replay`. The second also shows what follows once a host has forgotten that it is old.

## Cost

The order is needed even if the two shared nothing. The record, and the calls by which hosts compare it, have new members.
