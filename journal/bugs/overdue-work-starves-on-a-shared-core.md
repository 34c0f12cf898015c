# On a shared core, overdue spectators and handshakes starved

**State:** fixed. **Found by:** an independent review (B4).

## How it showed

A thread that ran for 3 ms in every 9 never served an overdue handshake.

## Cause

A time slice is measured by the wall clock, so a thread that lost its core in the first half never had the second.

## Fix

A slice whose last task seems to have taken 3 ms or more goes on after the next poll, from where that task began. Making up only the second half was tried first, and starved turns instead.
A slice that its first handshake ended is over, since that may really be so long. Going on then broke P12 in the simulator.

## Test

`a_thread_that_shares_its_core_still_serves_overdue_work` requires a third of the thread or more for overdue work, with the core lost at five different points of the slice.

## Cost

On a contended core, turns that are not overdue get half of a full thread, as on a core of its own, and no longer all of it.
