# A fork waited for a player who was there

**State:** fixed. **Found by:** an independent test of the rules of a match.

## How it showed

A match was suspended while it waited for a disconnected player. Everybody came to the fork, which paused for the whole `disconnect_pause_s`. A lobby also showed a connected player as `dropped`.

## Cause

The recorded turns left the seat lagging, which only a report ends, and there was no turn to report.

## Fix

The fork's first turn says that nobody lags, and a lobby ignores recorded drops.

## Test

`a_fork_does_not_wait_for_a_player_because_its_parent_did`, `a_player_who_was_dropped_from_the_parent_is_connected_in_the_forks_lobby`.

## Cost

None.
