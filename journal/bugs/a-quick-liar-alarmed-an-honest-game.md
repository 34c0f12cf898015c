# A quick liar alarmed an honest game

**State:** fixed. **Found by:** a review.

## How it showed

One seat of three lied, and one honest seat reported over 12 turns late. The flag listed one hash against one, so the prompt honest game got `OutOfSync`, though the next flag upheld it.

## Cause

The SDKs waited for the other seats only if the game was [outnumbered](two-quick-liars-outvoted-an-honest-seat.md).

## Fix

The first fix also waited in a tie, for 25 turns. That left the alarm for a game whose backers were later still. We argued that no rule could be right, because the game sees
the same when those seats have hung and it is itself wrong, and must then be told within 40 turns. The mistake was to have one notice for two facts.

The timer is gone. `Disputed` comes at once, and says only that the hashes differ. `OutOfSync` comes once a majority of the seats in play contradicts the game, or none is left to report.
The SDKs follow `Started`, `Joined`, `Left` and `Dropped` to know who is in play. The final hashes are judged in the same way.

A strict majority alone was considered. No game in a duel would then ever get `OutOfSync`, and the guide tells games to show that notice.

## Test

`a_quick_liar_does_not_alarm_a_game_whose_backers_are_very_late`, `seats_that_are_out_of_play_are_not_waited_for` and `two_false_final_hashes_of_five_put_no_game_out_of_sync`, and their twins in `web/test`.

## Cost

A game that began from a snapshot does not know who had gone before it. In a true tie beside such seats it gets only `Disputed`.
