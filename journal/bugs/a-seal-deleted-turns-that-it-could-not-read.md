# A seal deleted turns that it could not read

**State:** fixed. **Found by:** an independent test under a shortage of memory, and a review of its fix.

## How it showed

If a match's last copy of a segment could not be read for 20 s after a seal, the match was archived with no replay, and all of its group's files were deleted.

## Cause

The replica was dropped at once, so that `health` would pass. A host that had lost its log also deleted the files that it could not read, never read one twice, and swept the rest up after ten minutes.

## Fix

The cut-off still goes out after 20 s. But the replica then stays for a week of its process's life, through a drain and on a full disk, and tries its files and its peers every 10 s.
Once a match is whole it is archived again, with its replay, and its status no longer says `turns_lost`. Other hosts keep and offer their files for as long as a sealed replica is heard.

## Test

`a_seal_keeps_files_that_it_cannot_read_and_archives_their_turns_once_it_can` and `a_sealed_match_gets_its_replay_once_its_last_segment_can_be_read_again`.

## Cost

The group's files take their space for that week, or until their host is given up. Each restart meanwhile repeats the group's events in the feed.
A stored status never changes, so the feed and searches go on saying `turns_lost`.
