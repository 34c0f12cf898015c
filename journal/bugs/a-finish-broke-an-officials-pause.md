# One player's `Finish` broke an official's pause

**State:** fixed. **Found by:** an independent review (M3).

## How it showed

An official paused a match for a dropped player. Her opponent sent `Finish`, which ended the match, or cancelled the pause if she
had reconnected.

## Cause

"Every seat in play is done" ignored the seat that the official was waiting for, and any rule that applied cleared the pause.

## Fix

In an official's pause the players end a match only if every seat has finished or left. While their last inputs go into turns, no
seat can take that back by reconnecting. The pause stays saved, and begins again if a failover loses a request.

## Test

`a_lone_cheat_never_ends_up_better_off_than_by_playing_on_honestly`, at `InOfficialsPause`;
`no_seat_plays_through_an_officials_pause_by_taking_back_its_finish`;
`a_match_ends_if_its_players_finish_in_an_officials_pause_and_walk_away`.

## Cost

None.
