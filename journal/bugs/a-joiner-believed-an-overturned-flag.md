# A joiner believed a flag that had been overturned

**State:** fixed. **Found by:** the simulator's seed 733852 of `late-votes,viewers`.

## How it showed

Two seats of eight forged their snapshots, and the other six vouched late. Honest players and spectators were told that they were out of sync, and reloaded again and again.

## Cause

A flag's majority is of those who have reported, so the forgers had one until the next flag. A live client then calls its reload off.
One that was catching up kept the first flag until it was level, and the second did not clear it. Each reload could lead it through the same turns.

## Fix

Both SDKs keep all such flags, and drop those of a turn once their own hash has its majority. To keep only the first would lose a true flag between the two.
With that the seed passes on its own commit, and has 39 notices of `Resyncing` in place of 409. What remains is [`quick-majority`](../../docs/known-issues.md).

## Test

`a_joiner_forgets_an_old_flag_that_later_reports_overturned_and_no_other` and its TypeScript twin, which both failed first.
