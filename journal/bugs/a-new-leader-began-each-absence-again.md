# Each new leader began every absence again, so a quitter could escape its forfeit

**State:** fixed. **Found by:** an independent test of timers and handovers.

## How it showed

One player quit, and its rival lost its connection 12 s later. After one planned restart both were dropped in the same turn, and nobody forfeited.
A drop came after 69 s in place of 30, and an abandonment after 89 s in place of 50. Rebalancing alone was enough.

## Cause

Only the leader knew how long a seat had been away. It also added its 30 s of grace to `abandon_after_s`, after a stall too, and forgot a dead line's silence when the edge attached that seat to it.

## Fix

- The start of each absence is saved, by a clock of the match's turns and its saved time in pauses. That clock stands still while there is no leader, so an outage counts against nobody.
- The 3 s before a drop and the 30 s before an abandonment are only floors. The drops that the 3 s hold back come in their order.
- A silence from before a seat was attached counts, as far as its hashes are overdue.

Three timers still begin again, since that only gives more time and changes no ruling: `finish_timeout_s`, as the manual says; a suspension's wait for its snapshot; and the waits before an ended or a half-loaded match is released.

## Test

All of `crates/core/room/tests/stories/timers.rs`. `an_abandoned_match_ends_by_itself_but_later_after_a_failover` now expects the documented 30 s, and not 35.

## Cost

Format 5, and a note of about 6 bytes at the start and for each absence. A seat that was away before a failover gets what was left of its time, or 3 s, where it got all of it again.
