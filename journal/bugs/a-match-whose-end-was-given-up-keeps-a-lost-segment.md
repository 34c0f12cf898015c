# The simulator did not end a match again whose end had been given up

**State:** fixed, in the simulator. **Found by:** the simulator, as seed 1040019983 of `--mix plain,losses,forget`.

## How it showed

The cell never became whole. One segment was damaged on all three hosts, and the matchmaker asked for a replay until the run ended.

## Cause

The match had been ended at turn 123. Several disks were then rolled back, and `accept-damage` gave up the part of the log that had its end. So the match ran again, with nobody in it.
One of its segments was lost as well. The search for that ended as it should: every holder answered, none was unsure, clients were told `turns lost`, and the loss was accepted.

A lost segment is kept until its last room is released, and a room is released only after its end. The simulator's matchmaker had seen the match end, so it never ended it again.
It only asked for the replay.
The match would count as abandoned 150 s after the election (30 s of grace, and its `abandon_after_s` of 120), at about 170 s. The run gives up at 162 s.

## Fix

The server is right. It cannot end the match, since no disk knows that it had ended, and it says that the match is running: in its status, and to whoever asks the HTTP API for the replay.
[The runbook](../../docs/runbook.md) has the operator end such matches after `accept-damage`, and now says that this holds for one that had ended before.

The simulated operator did so only for a match whose matchmaker had got its replay. It now does so for every match whose matchmaker has seen the end. The check, its limit and the seed are unchanged.
An independent review has accepted the change.

## Test

`a_cell_becomes_whole_after_a_match_has_lost_both_its_end_and_a_segment` is the seed. `a_match_that_has_lost_its_end_and_a_segment_is_released_once_it_is_ended_again` shows what the server does, whatever the timing.

## Cost

None.
