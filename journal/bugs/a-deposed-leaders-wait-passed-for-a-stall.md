# A deposed leader's wait passed for a stall

**State:** fixed. **Found by:** seed 110 of `no_player_waits_long_at_a_leader_whose_paths_lose_packets`, under a trial change to the batching of inputs that shifted its timing.

## How it showed

The timeline had an outage of 2.4 s, in which players had received 24 turns.

## Cause

The leader's paths lost 60% of their packets. Another host was elected at 4,893 ms, and the old leader did not hear of that. Late acknowledgements let it save one turn at 5,148 ms and the next at 7,506 ms, so it noted a wait.
It then began a handover, which confirms its notes.

The timeline already ended such a wait at the start of a successor that had the turn. But it did so only if that start lay inside the wait, and here it lay before it.

## Fix

A wait is dropped if a leader that had its turn began before it.

## Test

`a_deposed_leaders_wait_is_no_stall_if_its_successor_had_the_turn_before_it_began`. The seed failed with the trial change, and passes with that and the fix.

## Cost

The two times are from different hosts. If a successor's clock is behind by more than the length of a true stall that ended just before it began, that stall is now dropped.
