# A local match promised a reload, and did not end if its bot was closed

**State:** fixed. **Found by:** an independent test of the SDKs.

## How it showed

An outvoted local game got `resyncing`, and then reconnected every few seconds to the end. If the player left and the game closed its bot, the replay had no end and no result.

## Cause

Local clients left `resync` on, though the match keeps no snapshots. And the match ended by itself only once every seat had left.

## Fix

Local clients never reload. Once every client has left or been closed, the closed seats leave too, and the match ends. A closed connection would not do as the sign,
since `imitate` and `reconnect` close one and come back.

## Test

`a_local_game_that_is_outvoted_is_told_and_promised_no_reload`, `a_local_match_ends_once_each_client_has_left_or_been_dropped_in_either_order`, and `web/test/local.test.ts`.
