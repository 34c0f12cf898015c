# A force-close deleted its group's live copy unread

**State:** fixed. **Found by:** an independent test of suspected losses.

## How it showed

The store had 150 turns of each of six matches, and their replays got the 36 that a stale survivor had. Younger matches got a 409. With all three disks destroyed, 72 turns in the store became a 404.

## Cause

The first running host deleted the copy of every announced seal, and nothing read it first.

## Fix

The core deletes no such copy any more. It names the stopped groups, and the archive rescues them as it does a lost cell's, once the running replicas have archived what they have.
A match that the copy lists gets a 503 until then, searches call the cell incomplete, and `close-cell` waits.

An independent test of this fix found that such a match could not be forked if the last disk lacked a segment and was ahead of the copy. The disk's cut-off prevails, and has `turns_lost`, which a fork refused although the copy's turns were served as the replay.
A fork of a cut-off now takes whatever replay is served. The status still counts the disk's turns, since the rescue does not join the copy's segments to the disk's tail.

## Test

`a_force_close_keeps_the_turns_of_the_copy_that_its_last_disk_lacks`, `a_group_that_no_disk_remembers_is_rescued_from_its_copy` and `a_sealed_match_whose_disk_lacks_a_segment_is_forked_from_the_turns_of_its_live_copy`.
The older tests of what the disks alone keep now remove the copy first, since whether it had their last turns was a matter of timing.

## Cost

A 404 for an unknown id takes one more listing and a second look for its status, and a read of the newest piece if its group has a copy. A cell that has ever force-closed a group lists its copies every 30 s on each host, and once for each search.
An event is repeated if the copy has exactly the turns or the result that a disk had. A host of 0.4 in the same cell may still delete the copy.
