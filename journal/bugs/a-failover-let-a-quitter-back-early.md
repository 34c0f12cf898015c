# A failover let a dropped seat in ahead of its rival's answer

**State:** fixed. **Found by:** an independent tester of the core.

## How it showed

The leader died just after a seat was dropped. That seat joined 0.09 s later, so its rival, who answered the drop with `Leave`, became the quitter.

## Cause

Only the old leader knew that the seat could not join for a second. A stall used that second up too, and a client's failover may take two.

## Fix

The delay is counted in turns from one that the room has saved. It is 3 s while the leader is new or has just stalled. An official's pause ends it, since that may be for the absent seat's sake.

Our first fix had a leader begin a timer again after each failover or stall. A second tester showed that repeated stalls then kept an honest seat out for good.
Our second let any pause end the delay, and a third tester got back in by seconding the rival's request for one.

## Test

`neither_a_failover_nor_a_stall_lets_a_dropped_seat_in_ahead_of_its_rivals_answer`,
`a_dropped_seat_waits_out_its_rivals_failover_and_no_more_however_often_the_leader_stalls`, `a_quitter_does_not_get_back_in_by_seconding_a_pause`.

## Cost

A seat that comes back just after its drop, or just misses the start, joins up to 2 s later during a failover. A room's checkpoint has one more number for each seat.
