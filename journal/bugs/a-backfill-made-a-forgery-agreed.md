# A backfill made a forged result agreed

**State:** fixed. **Found by:** an independent test of the rules of a match.

## How it showed

Two seats forged a world. The third was outvoted and left, and its seat was assigned. The two finished before the newcomer joined, and the result was `agreed`.

## Cause

Only outvoted seats that had played counted against an agreement, and an assignment makes a seat one that has not played.

## Fix

Every outvoted seat counts, unless its only occupant was a no-show.

## Test

`a_backfill_does_not_make_a_match_with_an_outvoted_seat_agreed`.

## Cost

Nothing saved changes, so it holds in format 2 too. During an upgrade a host of the old build may still call such a result `agreed`.
