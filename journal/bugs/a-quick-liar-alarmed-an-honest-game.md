# A quick liar alarmed an honest game

**State:** fixed for ties, and open for very late reports. **Found by:** a review.

## How it showed

One seat of three lied, and one honest seat reported over 12 turns late. The flag listed one hash against one, so the prompt honest game got `OutOfSync`, though the next flag upheld it.

## Cause

The SDKs waited for the other seats only if the game was [outnumbered](two-quick-liars-outvoted-an-honest-seat.md).

## Fix

They also wait in a tie, if the seats that are not listed could give the game a majority. A game that still waits when the match ends is told then, where it used to hear nothing.

The wait still ends after 25 turns. Until a silent seat speaks, a game sees the same if that seat has hung and the game itself is wrong. P17 (divergence flagged) says that its player must then be told within 40 turns.
So no rule is right in both cases.

## Test

`a_quick_liar_that_ties_with_a_game_does_not_alarm_it`, and its twin in `web/test/playback.test.ts`. `a_quick_liar_does_not_alarm_a_game_whose_backers_are_very_late` is expected to fail.

## Cost

In a true tie beside seats that have left, `OutOfSync` comes 25 turns after the flag, since a game that began from a snapshot cannot know who is in play.
