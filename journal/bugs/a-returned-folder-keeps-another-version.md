# A host that returns after its accepted loss serves another version of a replay

**State:** gone, with the fix below, since [no match ends twice](../cut-offs.md). **Found by:** an independent tester of the runbook, by reading.

## How it showed

Hosts 1 and 2 archived a match while host 3 was down, and were then both accepted as lost. The match went on from host 3's old log, and was archived again. Host 1 returned whole,
and served its own replay, and the others theirs. The same goes for the match's status.

## Cause

A host reads its own folder first. Folders are compared by the names of their objects, and an undamaged object is never replaced.

## Fix

The folder that was away gives way, since the cell has served the other version since. Neither a count of copies nor a date can decide that: both lost hosts may return, and a copy by hand loses its date.

Each folder holds a note of the *tenure* in which it last agreed with the others. A tenure ends when the host's loss is accepted, when it is removed, and at every `accept-archive` that is a move. The note is in the
folder, so a volume or a backup that turns up after such an order is caught too, and so is a folder with no note of its host. While a folder's note is out of date:

- Any host that would serve one of its matches, or build on one, first compares that match with every other folder. It waits if two hosts that are not lost cannot say.
- Its host compares all of its matches before it copies them to others, and once more afterwards. That reads only the two ends of each file.
- A match that differs from a sound copy in a folder with a later note is moved to `superseded`, with both of its files. Nothing is deleted. Repair then brings the other version.

The note is renewed once every host that is not lost has been heard. What only the returned folder has is served and copied as before.

An independent review found three faults in a first version:

- A missing note passed for the first tenure. So a lost host's volume under a new id was never compared, and could outrank the right version. A missing note now ranks last, and every empty folder gets one.
- Each comparison called hosts that were off, which took a second for each group and hung reads for a minute. A suspect is no longer called, and counts as unheard.
- A folder that returned while its match was being played again found no rival, and its version then prevailed over the new ending. It now also gives way if no other folder has the match, and a host
  that has not been away leads it and says that it has not ended.

A second review found two faults in that last rule. After a move every folder has yet to be reconciled, so matches that were live only on restored backups displaced their true replays. Now only a folder
that an order has given up gives way to a live match. And two folders that returned together each took the other for a holder. Now only a reconciled one counts.

## What is left

- A folder that returns under another id, or that has missed a move, gives way to a later version, but not to a match that is still being played.
- The folder's version still prevails if it returns between the second ending and its archiving, or while no such host leads the group. We do not give way to a match that has ended, since the copy may be
  one that the archiver has just counted. Nor do we wait for a leader, since a group that has lost disks waits for the archive.
- It can be served and spread if the later version is down to one copy, on a silent host. Waiting for every host would stop the reads of a whole cell whose host dies after a move.
- The feed keeps the result that it had announced for the earlier version. The match's status says which counts.
- Files that are copied by hand into a folder that has been used are not compared. Nothing tells them from its own, so no note could rank them. A later `accept-archive` may then set the right version aside.
- A later version that has lost turns has no replay. The earlier replay is set aside all the same, since it would not agree with the status. It is in `superseded`.

## Test

`a_host_that_returns_from_its_accepted_loss_serves_the_same_replay_as_the_others`, `a_folder_that_returns_gives_way_and_gets_the_later_version`,
`a_folder_that_returns_serves_nothing_while_a_later_version_may_be_out_of_sight`, `a_damaged_copy_is_no_later_version`, `a_folder_that_turns_up_under_another_id_gives_way_too`,
`a_read_from_a_folder_that_has_returned_does_not_wait_for_a_machine_that_is_off`, `a_host_that_returns_while_its_archived_match_is_played_again_does_not_undo_the_new_ending`,
`a_live_match_does_not_displace_the_replay_of_a_folder_that_was_never_given_up`, `two_folders_that_return_together_give_way_to_a_match_that_is_played_again`.
These are expected to fail: `a_version_that_is_copied_in_by_hand_gives_way`, `a_folder_that_returns_just_after_the_later_ending_gives_way`, `a_folder_that_returns_waits_for_the_one_holder_of_a_later_version`, `the_feed_keeps_no_result_of_a_version_that_has_given_way`.

The first test used to wait for host 1 to serve the wrong replay. It now starts both lost hosts, and checks the replay and the status at all five.

## Cost

One small file for each host, in a cell that has had no such order. After one, each folder concerned opens every one of its matches twice, here and on the other hosts, before `health` passes, and a read from any folder takes one more call.
While two hosts are out, the matches of a folder that has yet to be compared get a 503. There is a new call between hosts, and a new file in the folder. Nothing expires in `superseded`.
