# A failover let a dropped seat in ahead of its rival's answer

**State:** fixed. **Found by:** an independent tester of the core.

## How it showed

The leader died just after a seat was dropped. That seat joined 0.09 s later, so its rival, who answered the drop with `Leave`, became the quitter.

## Cause

Only the old leader knew that the seat could not join for a second. A stall used that second up too.

## Fix

The room saves the turn of its last drop or start. A leader that takes over within a second of turns, or stalls in that time, lets nobody join for 3 s.

## Test

`neither_a_failover_nor_a_stall_lets_a_dropped_seat_in_ahead_of_its_rivals_answer`.

## Cost

One more number in a room's checkpoint. A seat may join 3 s later after such a failover.
