# A stall, or a new coordinator, let a full cell take more

**State:** fixed, unless all hosts restart at once. **Found by:** an independent test of overload.

## How it showed

After all hosts were frozen for 2 s, a full cell took 36 to 47% more matches. After its coordinator died, it took up to 15% more.

## Cause

A node reports the least of five seconds, so one idle second made the cell look empty for five. Only the coordinator remembered an earlier limit, and it did not apply that to a cell that looked idle.

## Fix

Every host keeps [one limit](../one-limit.md), which rises only on evidence and never during a fault. That page has the costs.

## Test

`a_full_cell_takes_no_match_after_a_stall_of_two_seconds`, `no_lull_of_up_to_ten_seconds_lets_a_match_into_a_full_cell`,
`the_next_coordinator_keeps_the_limit_though_full_threads_make_seats_look_cheap` and `the_limit_outlasts_a_restart_of_every_host_in_turn`.
