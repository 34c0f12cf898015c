# A paused match did not end when every seat left

**State:** fixed. **Found by:** an independent review (M11).

## How it showed

Both players sent `Leave` in an official's pause. Neither got its `Left`, and the match stayed paused for up to an hour.

## Cause

A seat counted as having left only once a turn said so, and a pause has no turns.

## Fix

A pause is over once nobody would play on after it. The seats' waiting inputs then go into turns, each gets its `Left`, and the
match ends.

## Test

`a_paused_match_ends_once_every_seat_has_left_and_their_inputs_are_in`.

## Cost

None.
