# A forgery was crowded out of the remarks

**State:** fixed. **Found by:** a review.

## How it showed

A player loaded a forged snapshot, and missed the votes on over 512 more. It was ruled dishonest.

## Cause

The room [forgot the wins for which it had no space](an-old-forgery-was-forgotten.md), and did not say so.

## Fix

The remarks have `unlisted`: those wins' turns, who may have loaded one, and hash chains of their hashes and digests. `adjudicate` works the chains out from the true game.
If they differ, those seats are neither honest nor dishonest for a later false word, and nobody is a quitter for going later. If they are equal it rules as before, so a lone cheat gains nothing by missing votes.

## Test

`a_forgerys_victim_is_not_blamed_however_many_other_snapshots_it_has_missed`, `a_lone_cheat_gains_nothing_by_missing_more_snapshots_than_are_listed`, and a twin in `web/test/result.test.ts`.

## Cost

Format 3, up to 64 KB, and a second run of such a replay. An unlisted forgery's backers are not named, so nobody is ruled honest. Beyond 16,384 unlisted wins, or with one from before format 3, the chains cannot be checked, and count as false.
