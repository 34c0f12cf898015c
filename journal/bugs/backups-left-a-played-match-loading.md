# Backups left a match that had been played in its loading

**State:** open. **Found by:** the simulator's seeds 719149, 734343, 7013447 and 7025808, which had been put down to the check.

## How it showed

Every disk went back to a backup from while a match was being loaded from a replay. Its players were turned away as if the host were overloaded, for ten
minutes, and the API said that the match was still loading.

## Cause

A loading match has no sequencer, so its hold could hear no player. Nobody was left to send its other pieces.

## Tried in vain

A player's ticket shows that the match was once loaded, so the leader gave the loading up for it, and the player heard of a cut-off. A review then retried the keyed fork,
which made the match again under the same id, with other turns. That is worse than a wait, so it was undone. The group must also refuse that id from then on.

## Test

`the_players_of_a_match_whose_loading_backups_have_undone_are_told_that_it_is_cut_off` is expected to fail.
