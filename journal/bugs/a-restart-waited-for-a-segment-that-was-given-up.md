# A restarted replica waited for a dead host to bring a segment that was given up

**State:** fixed. **Found by:** an independent tester of the core, by reading.

## How it showed

One host was dead, and the loss of a segment was accepted. A second host restarted with its disk intact, and the group's matches stood still.

## Cause

A recovering replica waits for every holder that may have a segment which it lacks. It did so whether or not an operator had accepted that segment's loss.

## Fix

It reads the accepted losses from the log that it has taken up, and does not wait for those segments. It still looks for them.

## Test

`a_restart_does_not_wait_for_a_dead_host_to_bring_a_segment_whose_loss_is_accepted`.

## Cost

A replica that lacks a segment reads its checkpoint and entries once more.
