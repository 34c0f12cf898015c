# The server's own stall made a punctual player a no-show

**State:** fixed. **Found by:** an independent review (M6).

## How it showed

Two disks were full for longer than `start_timeout_s`. A player who came in time could not be welcomed, and the first turn after
the stall made her a no-show.

## Cause

A leader that can save nothing closes no ticks, but the room's timers ran on.

## Fix

A tick that is over a second late is taken for a stall. Its time is taken out of every timer, and the players get the same grace
as after a failover.

## Test

`a_stall_of_the_leader_counts_against_no_seat`, `a_stall_of_the_leader_uses_up_none_of_the_time_for_which_a_seat_is_awaited`, and
the exhaustive test at `AfterAStall`.

## Cost

A stall lengthens a pause, and delays a drop or an abandonment.
