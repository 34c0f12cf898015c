# A loser ended an undecided match by filling it

**State:** fixed. **Found by:** an independent review (M7).

## How it showed

Bob padded his inputs, within his rate, until the match had 320 MiB. It ended as `requested`, and nobody forfeited.

## Cause

The leader ended a match at that size, whoever had written it.

## Fix

The room counts each seat's bytes since the start. The seat that has sent most counts only for as much as the runner-up, up to 160
MiB. A seat that is further ahead in a full match is `Left`, which makes it a quitter.

Equal shares were the other option. But in an honest match with heavy traffic one seat would reach its share first, and forfeit
for nothing.

## Test

`a_seat_that_fills_a_match_is_out_and_padding_short_of_that_brings_the_end_no_nearer`.

## Cost

A match may grow to 480 MiB, of which the first 320 can be resumed from. The room's checkpoint has 8 more counters.
