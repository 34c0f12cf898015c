# Two seeds stop after disks have forgotten

**State:** open. **Found by:** the simulator.

## How it showed

In seed 1030032570 of `--upgrade`, a group stops and asks for `accept-damage`, which the simulator does not expect (P18). Two of its three hosts say that they may have lost entries of it: one was rolled back, and the other had been deaf.
In seed 1040036067 of `--officials --quitters`, the groups go on in a new era without one host, and one create has not succeeded 30 s later (P8).
Both fail at 34e02f0f too. Neither run had changed a turn when it ended.

## Cause

Not traced. The simulator's check may be wrong in either.

## Fix

None yet. No time was left for an attempt.

## Test

`a_group_goes_on_after_one_rollback_beside_a_host_that_was_deaf` and `a_create_succeeds_once_its_cell_has_gone_on_after_a_loss` are expected to fail. They pin the seeds, so a change of timing may hide them.

## Cost

None.
