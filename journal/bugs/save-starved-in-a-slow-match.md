# `save` starved in a slow match

**State:** fixed. **Found by:** an independent test of the rules of a match.

## How it showed

At one turn a second, with a snapshot every five and a seat away, every `save` got a 503.

## Cause

It waited for every open vote. Each took 30 s, which is longer than a request lasts, and each retry named a later turn.

## Fix

After 8 s of play it takes the newest snapshot that has won.

## Test

`a_save_does_not_wait_out_the_votes_of_a_slow_match_with_a_seat_away`.

## Cost

Such a match may save an older snapshot.
