# Liars filled a match with short flags

**State:** open, as `liars-fill-a-match`. **Found by:** a review.

## How it showed

By calculation, two dozen seats that lie in every turn end a match in 40 minutes at 60 turns a second.

## Cause

Every new disagreement is flagged, and flags count towards the match's size. Only inputs are charged to a seat.

## Fix

None has been tried. Each of these was considered:

- Withholding flags [was once done](flags-filled-a-large-match.md), and [broke P17 (divergence flagged)](flags-were-withheld.md).
- Leaving flags out of the size would let a match grow too large to archive.
- Putting the outvoted seats out needs a saved count of each seat's flags. It does not help where there is no majority.

## Test

`liars_do_not_end_a_match_by_filling_it_with_short_flags`, which is expected to fail. It has a small limit, and first passes without the lies.
