# The largest match's replay lost its ledger, and so its removals

**State:** fixed. **Found by:** an independent test of suspicions.

## How it showed

A match had 250 seats, 2,490 changes of player and 500 leavers' outcomes of 1 KiB. `from-replay` gave 249 removed players as not removed, and said nothing.

## Cause

A replay's result may take 1 MiB, and a ledger that did not fit was left out.

## Fix

The ledger first loses the outcomes that the result has too, which a reader puts back. If that is not enough it loses the others, and a cut that needs one of those gets a 400.

## Test

`a_ledger_that_is_too_long_loses_only_the_outcomes_that_it_must`, `no_match_goes_on_from_a_turn_whose_leavers_outcome_was_omitted`.

## Cost

One more optional section in such a replay, which older readers ignore. A file that was downloaded earlier still lacks its ledger.
