# A divergence was flagged late while its leader was out of descriptors

**State:** fixed. **Found by:** the check of the promises.

## How it showed

No node could open a file for 12 s. A late report for an old turn differed, and its flag came after 108 turns, where P17 (divergence flagged) allows 40.

## Cause

A reader [waits out a shortage](bug-a-shortage-of-descriptors-passed-for-lost-turns.md), so the scan of old reports neither ended nor failed. Only a scan that had failed was
given to the followers, or held turns back. A read that hangs, or a long queue of scans, did the same.

## Fix

Whatever the reason, a scan that has had no answer for 10 turns goes to the followers too, and so does one that the leader cannot begin. Once a late report has waited for
35 turns, the match waits for the answer, for 10 s at most.

## Test

`turns_wait_for_a_scan_that_neither_ends_nor_fails`, `the_wait_for_a_scan_counts_towards_its_flags_deadline` and `followers_answer_for_a_leader_whose_scan_hangs`.

## Cost

A slow scan is run three times. A match whose scan is slow on all three replicas now stands still, even if the report turns out to agree.
