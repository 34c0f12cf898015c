# A divergence is flagged late if its scan is slow

**State:** open. **Found by:** an independent tester of the fixes.

## How it showed

With three hosts on one busy core, a player of an hour-long match at 60 turns a second made each scan of old reports take over 35 turns. A flag that such a scan finds is late, as is one behind a read that hangs on every replica.
Seed 1020046473 of `--hangs` breaks P17 beside hung disks, as it did at 34e02f0f. That fits this bug, but it has not been traced.

## Cause

Turns go on while a scan has neither ended nor failed. And a scan grows with the match's age: reports are stored in the order of their arrival, so one about an early turn
makes it read and decode every later segment of the room, on a thread that all of the host's scans share.

## Fix

We tried giving a scan to the followers after 10 turns, and holding turns back after 35 (d9fef942). But any player can make scans slow with true hashes. One slowed its match from 60 turns
a second to 16, and delayed a match of another leader. That breaks P11 (a slow player stalls nobody), which is worse than a late flag, so it was undone.

The followers now answer for [a leader whose read hangs](a-hung-read-made-a-flag-late.md). What is left has no fix while a scan can take over 40 turns. Until one ends, the room cannot tell a true late report
from a false one, so it must treat both alike. If it holds turns back, a true one breaks P11, and if it does not, a false one breaks P17. Moving the leadership does not help, since the next leader has the same scan to run.
Only a cheaper scan would, such as one with an index of the reports by turn. That has not been tried.

## Test

`turns_wait_for_a_scan_that_neither_ends_nor_fails` is expected to fail. `a_scan_that_is_merely_slow_holds_no_turn_back` holds the other side.

## Cost

None.
