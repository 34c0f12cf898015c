# A timeline called a reload after a desync a lost connection

**State:** fixed. **Found by:** an independent test of the console.

## How it showed

An outvoted game loaded the majority's state. Its timeline said that the player had "lost their connection for 14 ms", and counted a rough minute.

## Cause

The SDK makes a new connection for a reload. A client that comes back without its world was taken for a game that had restarted, and that counts however short the gap is.

## Fix

For a seat that has been outvoted, only the length of the gap counts, as for any client that moves to another edge. A reload that leaves the game without turns for 150 ms over the period is still a finding, and is still called `connection_lost`.

## Test

`a_reload_after_a_desync_is_no_lost_connection`.

## Cost

None.
