# Liars filled a match with short flags

**State:** fixed. **Found by:** a review.

## How it showed

By calculation, two dozen seats that lie in every turn end a match in 40 minutes at 60 turns a second.

## Cause

Every new disagreement is flagged, and flags count towards the match's size. Only inputs are charged to a seat.

## Fix

A flag's bytes are shared among its minority. They do not count towards the match's size, up to the allowance that one seat's inputs have. Once they have taken half of that in a full match, each seat
with more than an equal share of the other half is `Left`. So what the remaining seats can add still fits.

Charging only the leading seat, as for inputs, does nothing against two dozen liars with equal shares. Making them leave was not enough either: the test's liars went on lying about the turns before
they left, and filled the match. So their reports are ignored too.

## Test

`liars_do_not_end_a_match_by_filling_it_with_short_flags`.

## Cost

Format 4. A flag with no majority is charged to nobody, and still counts. A majority that colludes for as long can have an honest seat made to leave, so `adjudicate` makes no quitter of a seat that left after its true hash was outvoted. Only the referee can tell that seat from a liar.
To ignore its reports and keep it in play would have broken P17 (divergence flagged).
