# A pause for a disconnection ended before the returning game had loaded

**State:** fixed. **Found by:** an independent review (by reading).

## How it showed

A game crashed in a match of two turns a second, and the match paused for it. It resumed as soon as the restarted game had connected, and went on while that loaded.

## Cause

The room judged a returning seat by its last report, which was the crashed game's. At a low rate, or after a crash in another pause, few turns had followed that.

## Fix

A seat that comes back in a pause, after more than the 3 s of a failover, is waited for until its new connection sends `Ready` or an input. Clients send `Ready` again on each connection.

## Test

`a_match_waits_for_a_restarted_game_to_load_though_it_has_missed_few_turns`.

## Cost

The wait comes out of that seat's `disconnect_pause_s`, as before.
