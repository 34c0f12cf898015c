# A match whose end was given up runs again, and keeps a lost segment from being deleted

**State:** open. **Found by:** the simulator, as seed 1040019983 of `--mix plain,losses,forget`.

## How it showed

The cell never became whole. One segment was damaged on all three hosts, and the matchmaker asked for a replay until the run ended.

## Cause

The match had been ended at turn 123. Several disks were then rolled back, and `accept-damage` gave up the part of the log that had its end. So the match ran again, with nobody in it.
One of its segments was lost as well. The search for that ended as it should: every holder answered, none was unsure, clients were told `turns lost`, and the loss was accepted.

A lost segment is kept until its last room is released, and a room is released only after its end. The simulator's matchmaker had seen the match end, so it never ended it again.
It only asked for the replay, and `TurnsLost`, which is checked before `NotEnded`, did not tell it that the match was running.
The match would count as abandoned 150 s after the election (30 s of grace, and its `abandon_after_s` of 120), at about 170 s. The run gives up at 162 s.

## Fix

Not made. Whoever ends the match once more frees the segment: the seed passes with a matchmaker that calls `End` again when it is told `TurnsLost`.
That changes the test and not the server, so it needs a check of its own. The server cannot end the match for that reason, since no disk knows that it had ended.

## Test

`a_cell_becomes_whole_after_a_match_has_lost_both_its_end_and_a_segment` is expected to fail. It pins the seed, so a change of timing may hide it.

## Cost

None.
