# A game with its own sockets was never told that it could not join

**State:** fixed. **Found by:** an independent test of the SDKs.

## How it showed

With no edge in reach, a game in C or C# got no notice in 15 s. With the SDK's sockets `INTERRUPTED` comes after 3 s. `ironfield_connection_error` stayed empty.

## Cause

The warning was in `Client`, which such a game does not use, and nothing took the session's reasons for giving a connection up.

## Fix

Both drivers use `JoinWarning`, and the one for own sockets keeps the last reason. The warning is not in `Session`, which gives no notice during a slow but sound join on a long path.

## Test

`a_game_whose_own_sockets_reach_no_edge_is_told_so_and_why`.
