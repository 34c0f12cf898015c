# A timeline had no finding for a seat that the match paused for, and dropped

**State:** fixed. **Found by:** an independent test of a ranked season.

## How it showed

A ready player lost its connection in the lobby, or a substitute never came to a seat in play. The match paused and dropped the seat, and its timeline had no findings.

## Cause

An absence was opened only when a connection ended in play, or after a change of leader.

## Fix

One is opened for any seat that the saved state shows to be missing. The player of a new pass is absent, under its own id, once the match waits for it or drops it.

## Test

`a_player_who_was_ready_and_lost_its_connection_in_the_lobby_is_found`, `a_substitute_for_whom_the_match_pauses_in_vain_is_found`.

## Cost

A leader reads each match's attendance twice a second. A substitute for whom the match pauses has a `connection_lost` finding, even if it then comes.
