# In format 3, `decommission` lost the matches of two hosts that were cut off in turn

**Found by:** an independent test of the limits that the journal admitted.

## How it showed

Hosts 4 and 5 were cut off in turn, met, made three matches, and stopped. Both were decommissioned with status 0, and the matches were gone.

## Cause

A host's word that it shares no group with another holds only while a rift keeps the two from making one. Format 3 has no rifts, and took the word without one.

## Fix

In format 3 that word counts only while the host that gave it is heard.

## What it costs

In format 3, two silent hosts need `accept-loss` or `destroyed`.

## Test

`in_format_3_hosts_that_were_cut_off_in_turn_block_each_others_removal`.
