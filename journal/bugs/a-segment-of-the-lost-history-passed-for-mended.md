# A segment of the lost history passed for mended

**State:** fixed. **Found by:** an independent tester of the core.

## How it showed

[A segment's number had been used twice](a-segment-of-the-lost-history-was-kept.md). The lost host returned with its segments and without its log, and one bit of a follower's copy had rotted.
The host kept its own file, and as leader sent turns of the lost history. If the leader's copy had rotted too, all three replicas ended with that file. `health` passed.

## Cause

The host mended its suspect file with the follower's damaged copy. The file's own checksums were sound, so it came out unchanged and counted as repaired. And a whole file that was taken as the last resort
replaced a damaged one, though that one's index showed it to be another segment.

## Fix

The job that installs a copy says which of the two is suspect. The other's index decides what the segment is, and the suspect one only gives pieces that match its checksums. So a suspect file that is
the right one still mends its peers. A copy whose index is damaged neither clears a suspect file nor replaces it. A recovering replica waits until that job is done.

That left [a last copy that nothing contradicts](the-last-file-of-a-number-may-be-of-the-lost-history.md), whose fix has replaced this one.

## Test

`a_segment_of_the_lost_history_does_not_prevail_over_damaged_copies_of_the_right_one`.

## Cost

None. No format changed.
