# A host that knew its disk to be old vouched for its folder

**State:** fixed wherever a disk is known to be old. **Found by:** an independent tester of the runbook.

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

Two old disks did not wait for each other, since neither folder is seen to lack anything. And a host that might have the last copies, after another's loss or a move, vouched for its folder though it knew it to be old.
We had an old host refuse its own folder in both cases, and ran that on real nodes.

- After the runbook's own restore of two hosts, beside a third that had every match, `accept-damage` was no longer enough. Both hosts asked for `accept-archive`, and the feed answered 503, though nothing was lost.
- After an accepted loss, the 404s did become 503s. But the trial left moves out, since `accept-archive` is itself a move, and so would set the condition that it is to end.
  Nor did it tell a loss that was accepted before the restore from one accepted after it, which needs no second order. A sound fix must record which order covered the old disk.

## The second fix

A host draws a number for each *restore* that it learns of, and keeps it until every host that is not lost has compared folders with it. Meanwhile it denies nothing while one of those is silent.
It asks for `accept-archive` if it may have had last copies, or if a host on another machine is old too and neither had filled the other before its own restore.
The roster records the numbers that orders have covered, which mends both faults of the trial:

- `accept-archive` covers the restores of all hosts, and `accept-damage` or `init` those of a group in which two disks have forgotten. So the runbook's restore takes no further order.
- `accept-loss` covers the restores that it finds, unless they needed an order already. A later restore has another number.
- A host whose own loss was accepted, and which returns on a backup, is covered by that order, if it learns of the backup before it next restarts.

An independent review found two needless orders in a first version. A host went on counting as old for as long as a lost host had not compared folders with it, and a lost host that only a witness
showed to be old was not covered. `a_restore_is_forgotten_though_a_lost_host_never_compares_folders` and `a_lost_host_that_reboots_on_a_backup_needs_no_further_order` hold those.

A witness may speak after the folders have been compared. So a host listens for as long as it runs, has the comparison repeated, and remembers its restore for 2 s after it.

A blank host that was started before its volume was mounted took the mount point for proof that it was new, and then believed whatever came. It now counts as old as soon as it finds its own stamp in a folder and has no count to judge that by.

## What is left

A reboot on a backup that no witness shows cannot be told from a power cut, and a power cut that breaks one disk must need no order. Nor can two blank hosts tell earlier copies of their folders from whole ones.
The time before a witness has spoken, and a crash just after it, [were mended later](a-folder-denied-before-its-disk-was-checked.md).

## Test

`an_empty_folder_waits_for_its_volume_beside_a_disk_that_is_known_to_be_old`, `accepting_the_damage_of_an_old_disk_and_a_wiped_one_covers_the_wiped_folder`,
`an_empty_folder_beside_an_earlier_copy_on_a_blank_host_waits_for_an_order`, `a_blank_host_beside_whole_folders_needs_no_order`,
`a_disk_that_a_witness_shows_to_be_old_saves_that_without_waiting_for_other_hosts`.
For the second fix: `two_disks_that_are_known_to_be_old_deny_no_replay`, `an_old_disk_that_had_the_last_copy_denies_no_replay`, `two_disks_that_a_late_witness_shows_to_be_old_deny_no_replay_from_then_on`,
`an_earlier_copy_that_is_mounted_under_a_blank_host_denies_no_replay`, `two_old_disks_deny_nothing_until_their_damage_is_accepted`, `a_loss_that_was_accepted_before_a_restore_does_not_cover_it`.
These hold that no needless order is asked for: `disks_that_are_restored_one_at_a_time_need_no_order`, `a_loss_that_is_accepted_after_a_restore_covers_it`,
`a_host_that_returns_from_its_accepted_loss_on_a_backup_needs_no_further_order`.
An empty folder beside a mere reboot [was mended later](an-empty-folder-trusted-a-rebooted-one.md).

## Cost

The order is needed even if the two shared nothing. So it is if one host loses its data directory and another its folder, though the first one's folder is whole.
The record, and the calls by which hosts compare it, have new members.
A restored host passes `health` 2 s later, and lists nothing of the feed while a host that is not lost is silent. Two old hosts that share no group take `accept-archive`, even if a third has every match.
A host whose data directory alone is restored counts as a backup too, even beside a whole or a shared folder. So it takes `accept-archive` if it was down when another host's loss was accepted.
