# A seal deleted the last sound copy of a segment

**State:** fixed. **Found by:** an independent review, while it traced the simulator's seed 300069.

## How it showed

One disk was wiped, one had lost the start of its log, and the third had a log and a damaged segment that it had not read yet. After `accept-damage`
the match's turns were given up, though the second disk had that segment whole until the command.

## Cause

A replica with no log was dropped at the seal, with its segments. The replica with a log finds its damage only afterwards, when it archives the match.
The simulator missed this, since it asks the disks whether turns are lost only when a client is told so.

## Fix

Such a replica leaves its sound segments to the sweep for orphans, and a seal puts that sweep off for ten minutes.

## Test

`a_seal_keeps_the_segments_of_a_replica_that_has_lost_its_log`. No test shows that the sweep is put off.

## Cost

Those files take their space for ten minutes more.
