# A new game's divergence went unflagged

**State:** fixed. **Found by:** an independent test of the rules of a match.

## How it showed

A player who was out of sync was replaced by one who went wrong at once. No flag came, so the newcomer never reloaded.

## Cause

A run of disagreement has one flag, and runs went by seat. The same held for a substitute, and for a game that was started again.

## Fix

The room notes where the reports of a seat's earlier games end, at each assignment, reissue and new login. No run goes on across that turn, in memory or in a scan.

## Test

`a_new_games_divergence_is_flagged_though_the_seats_last_game_had_diverged_too`.

## Cost

A note of format 3. In earlier formats a new leader knows only of assignments and reissues, and a scan on another host knows of none.
