# A divergence was flagged late if its scan was slow

**State:** fixed. **Found by:** an independent tester of the fixes.

## How it showed

With three hosts on one busy core, a player of an hour-long match at 60 turns a second made each scan of old reports take over 35 turns. A flag that such a scan finds is late, as is one behind a read that hangs on every replica.
Seed 1020046473 of `--hangs` breaks P17 beside hung disks, as it did at 34e02f0f. That fits this bug, but it has not been traced.

## Cause

Turns go on while a scan has neither ended nor failed. And a scan grows with the match's age: reports are stored in the order of their arrival, so one about an early turn
makes it read and decode every later segment of the room, on a thread that all of the host's scans share.

## Fix

We tried giving a scan to the followers after 10 turns, and holding turns back after 35 (d9fef942). But any player can make scans slow with true hashes. One slowed its match from 60 turns
a second to 16, and delayed a match of another leader. That breaks P11 (a slow player stalls nobody), which is worse than a late flag, so it was undone.

The followers now answer for [a leader whose read hangs](a-hung-read-made-a-flag-late.md). Until a scan ends, the room cannot tell a true late report from a false one, so a slow scan
must break one promise or the other. The scan had to become cheap.

- **An index by turn.** Nearly every report is saved within 320 turns, so a block's place says which turns it is about. For the others a match's history lists up to 16 ranges of turns for each block.
  Most matches list none. A scan reads only the blocks that can have its turns.
- **Less decoding.** A scan reads a report's turn, and passes over the rest unless it needs it. That took an entry from 65 ns to 14.
- **Turns wait for a hang.** If a single read hangs and no follower has answered by the 30th turn, the match waits, as it does for a failed scan. A player cannot cause that, and the wait ends with the hang.

`cargo run -p ironfield-core-room --example scan_cost` times one scan for turn 1,000, after an hour of 60 turns a second with a hash in each. These are single runs on a busy machine, without the disk. A scan has 333 ms.

| Seats | Before | Less decoding | And the index | The same, beside a seat that scatters six late reports a second |
|---|---|---|---|---|
| 2 | 32 ms | 6.6 ms | 0.2 ms | 5.3 ms |
| 8 | 115 ms | 25 ms | 0.7 ms | 17 ms |
| 64 | 893 ms | 199 ms | 6.2 ms | 134 ms |

The index alone was not enough: with scattered reports it still read 76 blocks of 120, in 589 ms for 64 seats. An exact index would not help either, since a seat can put a report about any span into every block.
One hash for each turn in memory would need no disk, but is 29 KB an hour in each checkpoint, and cannot name a minority.

## Test

`a_scan_reads_no_more_segments_in_an_old_match_than_in_a_young_one`, `a_scan_reads_every_block_that_has_a_report_which_it_needs`, `turns_wait_for_a_scan_that_neither_ends_nor_fails` and
`a_match_waits_for_its_flag_while_a_read_hangs_on_every_replica`. `a_scan_that_is_merely_slow_holds_no_turn_back` holds the other side.

## Cost

The index needs format 4, and takes up to 200 bytes for each block that has late reports. By the table, a seat that scatters reports for an hour can still make a flag of its own match late,
if that has over about 150 seats and a hash in each of 60 turns a second.
