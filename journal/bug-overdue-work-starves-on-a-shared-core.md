# On a shared core, overdue spectators and handshakes starve

**State:** open. **Found by:** an independent review (B4).

## How it showed

A thread that ran for 3 ms in every 9 never served an overdue handshake.

## Cause

A time slice is measured by the wall clock, so a thread that loses its core in the first half never has the second.

## Fix

None yet. A lost second half should be made up. That takes time from turns, so it must be measured.

## Test

`a_thread_that_shares_its_core_still_serves_overdue_work` is expected to fail.

## Cost

None yet.
