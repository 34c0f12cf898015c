# Liars who differed were never outvoted

**State:** fixed. **Found by:** a review.

## How it showed

Two liars gave different hashes, and nobody else reported within 12 turns. Honest games waited for a second flag, which never came, and got `OutOfSync`.

## Cause

A turn was flagged again only to accuse or clear a seat. The honest seats' reports did neither.

## Fix

It is also flagged again if it has a majority where its last flag showed none.

## Test

`liars_who_differ_and_report_first_are_outvoted_once_the_others_report`.

## Cost

One more flag for such a turn.
