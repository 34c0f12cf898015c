# A divergence was flagged late while a read of its leader hung

**State:** fixed. **Found by:** an independent tester of the fixes.

## How it showed

A late report differed, and the leader's scan of old reports waited for a read that did not return. No flag came until it did, or until the host had given its groups up, over 10 s later.

## Cause

Only a scan that had failed was given to the followers. All of a host's scans share one thread, so those of its other matches waited too.

## Fix

The host times each single read of a scan. Once one has taken 100 ms, it gives all its waiting scans to the followers, and each new one too, until the read returns. Its own go on, and the first result counts.

A player can make [a whole scan slow](a-slow-scan-makes-a-flag-late.md), but each read stays small. A busy machine can still make one look hung, so this moves no leadership, and holds turns back [only if no follower answers in time](a-slow-scan-makes-a-flag-late.md).

## Test

`followers_answer_for_a_leader_whose_scan_hangs_in_a_read`, and on real processes `a_leader_whose_read_hangs_flags_an_old_turn_before_its_disk_counts_as_hung`. The simulator's `--hangs` reports such a read to the core as the driver does.

## Cost

A false alarm runs each waiting scan on the followers too.
