# A quitter got back in if its rival's edge failed just after the drop

**State:** fixed. **Found by:** an independent tester of the fixes.

## How it showed

A seat was dropped, and came back at once. Its rival's gateway froze 0.4 s later, so her `Leave` took 1.4 s to arrive. He was in play by then, and she became the quitter.

## Cause

A dropped seat is kept out for a second, and a client's failover may take two.

## Fix

A delay of 3 s for everyone broke P7 (inputs are answered) in 15 of 16 runs of a load test with no fault, since a seat's inputs wait until it has joined. That was undone.

The leader already notices a silent edge within about 100 ms, and a dead one at once. It now tells the rooms. Turns in which a seat in play is behind such an edge do not count
towards the second, which can so grow to 3 s. The count goes on when the edge is heard again, or the seat has another. No client can cause this, and P7 does not hold in a failover.

We did not let the seat in at once and discount it afterwards. Its inputs could decide the game meanwhile, and the turns would have to drop a seat that is connected.
[A delay that no server can see](a-rivals-slow-answer-lets-a-quitter-back.md) was mended later.

## Test

`a_dropped_seat_stays_out_while_its_rivals_edge_is_frozen_or_dead`, `a_dropped_seat_does_not_get_in_ahead_of_an_answer_that_meets_a_frozen_edge` and
`a_dropped_seat_waits_longer_only_by_the_silence_of_its_rivals_edge_and_never_over_3_s`.

## Cost

Such a seat's inputs wait as much longer as the edge was silent. A host goes through its feeds once when an edge falls silent, and once when it is heard again.
