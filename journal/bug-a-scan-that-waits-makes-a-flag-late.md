# A divergence is flagged late while its leader is out of descriptors

**State:** open. **Found by:** the check of the promises.

## How it showed

No node could open a file for 12 s. A late report for an old turn differed, and its flag came after 108 turns, where P17 (divergence flagged) allows 40.

## Cause

By reading: a reader now [waits out a shortage](bug-a-shortage-of-descriptors-passed-for-lost-turns.md), so the scan of old reports neither ends nor fails. Only a scan that has failed is
given to the followers, or holds turns back. That fix stays, since its bug could lose a replay.

## Fix

Not tried yet. A scan that is unanswered for some turns could count as failed, without its segment counting as damaged.

## Test

`turns_wait_for_a_scan_that_neither_ends_nor_fails` is expected to fail.

## Cost

None.
