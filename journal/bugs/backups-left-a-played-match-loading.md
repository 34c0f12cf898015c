# Backups left a match that had been played in its loading

**State:** fixed. **Found by:** the simulator's seeds 719149, 734343, 7013447 and 7025808, which had been put down to the check.

## How it showed

Every disk went back to a backup from while a match was being loaded from a replay. Its players were turned away as if the host were overloaded, for ten
minutes, and the API said that the match was still loading.

## Cause

A loading match has no sequencer, so its hold could hear no player. Nobody was left to send its other pieces.

## Fix

A player's ticket shows that the match was once loaded. If one comes for a match from before the group's last hold, and no piece has come for 10 s, the leader gives
the loading up. The match is then cut off with no turns, like one that was created after the backups. It needs no new format.

## Test

`the_players_of_a_match_whose_loading_backups_have_undone_are_told_that_it_is_cut_off`, which failed first, and `a_player_who_comes_early_does_not_end_a_loading_that_goes_on`.
