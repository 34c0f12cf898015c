# A fork stayed paused for a player who was back

**State:** fixed. **Found by:** an independent test of a ranked season.

## How it showed

A game lost its connection before its first hash in a fork. It came back and caught up at once, but the match stayed paused for all of `disconnect_pause_s`.

## Cause

Only a report ends a lag, and a seat with none counted as having reported turn 0. A game that loads the last recorded turn's snapshot has no turn to report.

## Fix

No hash is owed for a recorded turn.

## Test

`a_forks_pause_ends_once_its_player_is_back_though_there_is_no_turn_to_report`.

## Cost

None for a fork. A match from a replay knows how many turns it began with only from format 5.
