# A player's stall was lost in a change of leader

**State:** fixed. **Found by:** a reading of the edge, after `web/test/complaint.test.ts` had waited in vain for a stall.

## How it showed

After a freeze that ended in an election, a seat's timeline could lack the stall.

## Cause

An edge passed a report on once. It dropped one that came while the feed had no leader, and a deposed leader ignores one.

## Fix

An edge keeps each player's last reports, and tells a new leader of those of the last 5 s. A timeline merges a seat's stalls by turn.

## Test

`a_stall_that_was_told_to_a_deposed_leader_reaches_the_next_with_its_age`.

## Cost

24 bytes for each player, and up to 200 more for one who has stalled.
