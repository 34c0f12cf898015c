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

A second tester found three more ways, of which two are mended:

- A host that only a witness had shown to be old saved that up to 10 s later, and forgot it in a restart. It now begins to save it within about 120 ms. A host that stops sooner still forgets it.
- An earlier copy of a folder passed as whole beside a blank data directory, which has no count to judge it by. A host that has no record, and finds a folder that it has used, now counts as old.

## What was tried and undone

Two old disks do not wait for each other, since neither folder is seen to lack anything. And a host that may have the last copies, after another's loss or a move, vouches for its folder though it knows it to be old.
We had an old host refuse its own folder in both cases, and ran that on real nodes.

- After the runbook's own restore of two hosts, beside a third that had every match, `accept-damage` was no longer enough. Both hosts asked for `accept-archive`, and the feed answered 503, though nothing was lost.
- After an accepted loss, the 404s did become 503s. But the trial left moves out, since `accept-archive` is itself a move, and so would set the condition that it is to end.
  Nor did it tell a loss that was accepted before the restore from one accepted after it, which needs no second order. A sound fix must record which order covered the old disk. We have not written that.

## Test

`an_empty_folder_waits_for_its_volume_beside_a_disk_that_is_known_to_be_old`, `accepting_the_damage_of_an_old_disk_and_a_wiped_one_covers_the_wiped_folder`,
`an_empty_folder_beside_an_earlier_copy_on_a_blank_host_waits_for_an_order`, `a_blank_host_beside_whole_folders_needs_no_order`,
`a_disk_that_a_witness_shows_to_be_old_saves_that_without_waiting_for_other_hosts`.
These are expected to fail: `two_disks_that_are_known_to_be_old_deny_no_replay`, `an_empty_folder_beside_a_backup_that_nobody_knows_to_be_old_denies_no_replay`,
`an_old_disk_that_had_the_last_copy_denies_no_replay`. The second also shows what follows once a host has forgotten that it is old.

## Cost

The order is needed even if the two shared nothing. So it is if one host loses its data directory and another its folder, though the first one's folder is whole.
The record, and the calls by which hosts compare it, have new members.
