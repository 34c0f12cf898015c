# A divergence was flagged late while its leader was out of descriptors

**State:** fixed. **Found by:** the check of the promises.

## How it showed

No node could open a file for 12 s. A late report for an old turn differed, and its flag came after 108 turns, where P17 (divergence flagged) allows 40.

## Cause

A reader [waits out a shortage](a-shortage-of-descriptors-passed-for-lost-turns.md), so the scan of old reports neither ended nor failed. Only a scan that has failed is
given to the followers, or holds turns back.

## Fix

A scan that meets a shortage fails at once, and no segment counts as damaged. The followers are then asked, and if they cannot answer either, the match waits, for 10 s at most.
A first fix treated [every slow scan](a-slow-scan-makes-a-flag-late.md) so, and was undone.

## Test

`followers_answer_for_a_leader_that_is_out_of_descriptors` and `a_match_waits_for_its_flag_while_every_replica_is_out_of_descriptors`. The check's `descriptors` has a real shortage.

## Cost

A match with a late report stands still while all its replicas are short, even if the report turns out to agree.
