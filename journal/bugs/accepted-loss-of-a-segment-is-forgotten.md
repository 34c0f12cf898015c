# `accept-damage` for a segment was forgotten at a restart

**State:** fixed. **Found by:** an independent review.

## How it showed

After a host restarted, it asked for the order again.

## Cause

Hosts kept that decision only in memory.

## Fix

The leader commits the list of such segments to the group's log, and answers the order once that is saved. A segment that is found again
leaves the list, so a second loss needs a second order. A host that starts with a file of such a segment reads it to find out.

## Test

`the_accepted_loss_of_a_segment_outlasts_a_restart` and `the_order_does_not_cover_a_segment_that_was_found_and_is_lost_again`.

## Cost

The log has a new command, and the checkpoint a new field.
