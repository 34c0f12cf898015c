# `accept-damage` for a segment is forgotten at a restart

**State:** open. **Found by:** an independent review.

## How it showed

After a host restarted, it asked for the order again.

## Cause

Hosts keep that decision only in memory.

## Fix

None yet. It should be committed to the group's log.

## Test

`the_accepted_loss_of_a_segment_outlasts_a_restart` is expected to fail.

## Cost

None yet.
