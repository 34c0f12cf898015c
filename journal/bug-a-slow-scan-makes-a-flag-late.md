# A divergence is flagged late if its scan is slow

**State:** open. **Found by:** an independent tester of the fixes.

## How it showed

With three hosts on one busy core, a player of an hour-long match at 60 turns a second made each scan of old reports take over 35 turns. A flag that such a scan finds is late, as is one behind a read that hangs.
Seed 1020046473 of `--hangs` breaks P17 beside hung disks, as it did at 34e02f0f. That fits this bug, but it has not been traced.

## Cause

Turns go on while a scan has neither ended nor failed.

## Fix

We tried giving a scan to the followers after 10 turns, and holding turns back after 35 (d9fef942). But any player can make scans slow with true hashes. One slowed its match from 60 turns
a second to 16, and delayed a match of another leader. That breaks P11 (a slow player stalls nobody), which is worse than a late flag, so it was undone.

## Test

`turns_wait_for_a_scan_that_neither_ends_nor_fails` is expected to fail. `a_scan_that_is_merely_slow_holds_no_turn_back` holds the other side.

## Cost

None.
