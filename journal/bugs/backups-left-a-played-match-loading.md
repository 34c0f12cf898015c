# Backups left a match that had been played in its loading

**State:** fixed in format 3. **Found by:** the simulator's seeds 719149, 734343, 7013447 and 7025808, which had been put down to the check.

## How it showed

Every disk went back to a backup from while a match was being loaded from a replay. Its players were turned away as if the host were overloaded, for ten
minutes, and the API said that the match was still loading.

A sibling: the players of any match that backups had lost heard that it was cut off. A retry whose key had survived then made it again under that id, and it played other turns.

## Cause

A loading match has no sequencer, so its hold could hear no player. Nobody was left to send its other pieces. And the log did not record that a client had been told of a cut-off.

## Tried in vain

A player's ticket shows that the match was once loaded, so the leader gave the loading up for it, and the player heard of a cut-off. A review then retried the keyed fork,
which made the match again under the same id, with other turns. That was the sibling.

## Fix

The command `GiveUpLost` puts the id in the group's state for good, and a `Create` of it is refused. No client hears that a lost match is cut off until that is committed.
If a retry is ahead of it in the log, it does nothing, and the client asks again and is heard by the hold.

A review showed that the API's 409 needs the same, or a retry took it back. Its requests add ids only while the list has under 65,536, since those may be made up, and get a 503 after that.
`a_lost_match_is_not_made_again_once_a_backend_has_heard_that_it_is_cut_off` failed without this.

The leader also proposes it when a player asks for a held match whose loading has stood still for 10 s. The API no longer issues a seat's pass during a loading, so after a
true power cut no such player exists.

## Test

`the_players_of_a_match_whose_loading_backups_have_undone_are_told_that_it_is_cut_off` and `a_match_that_backups_lack_is_not_made_again_once_a_player_has_heard_that_it_is_cut_off`
failed without the fix. `without_a_bucket_a_fork_whose_loading_backups_have_undone_is_cut_off_and_stays_so` shows it on real processes.

## Cost

A retry of such a create gets a 409, and needs a new key. A request for a seat's pass gets one while its match is loading. A group keeps 16 bytes for each lost match.
