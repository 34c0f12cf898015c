# Liars starved a large match's old flags and its returning seats

**State:** fixed. **Found by:** an independent review.

## How it showed

Both were in a match of 250 seats that reports every turn. While 26 seats lied about recent turns, an old turn's flag never went out.
And while one seat lied about the whole past, a seat that was back from 15 s away got no input into 150 turns.

## Cause

Such a turn holds 19 flags, and recent ones went first. Each liar can have a recent turn flagged once more, so 20 of them fill every turn.

While flags pile up, a tick saves nine old reports. Those were shared among all 250 seats, though only two had any, and the lowest seat took whatever room came free.
The honest seat's queue grew, and its inputs wait for its reports.

## Fix

Only a recent turn's first flag goes ahead of the others. Only seats with a burst share the ration, and the shortest burst goes first.
Dozens of liars with bursts still leave a returning seat a small share.

## Test

`liars_about_recent_turns_hold_up_no_flag_for_an_old_one`, `a_liar_about_the_whole_past_does_not_keep_a_returning_seat_from_playing`.
