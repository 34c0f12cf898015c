# Liars who differed were never outvoted

**State:** fixed. **Found by:** a review.

## How it showed

Two liars gave different hashes, and nobody else reported within 12 turns. Honest games waited for a second flag, which never came, and got `OutOfSync`.

## Cause

A turn was flagged again only to accuse or clear a seat. The honest seats' reports did neither.

## Fix

It is also flagged again if it has a majority where its last flag showed none.

A review found that this missed three liars who split two to one. Their flag shows no majority, though its reports have one. What counts now is whether the flag pointed at every reporter.

## Test

`liars_who_differ_and_report_first_are_outvoted_once_the_others_report` and `liars_who_split_two_to_one_are_outvoted_though_their_flags_pile_up`.

## Cost

One more flag for such a turn.
