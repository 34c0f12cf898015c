# A fork's retry was refused while the fork waited for its players

**State:** fixed. **Found by:** an independent test of the core.

## How it showed

A fork's answer was lost in a power cut. Its retry got a 503 for as long as the fork was held for players who had no passes. No release has this bug.

## Cause

The retry read the fork's turns to work out its first passes, and a held match gives out none.

## Fix

It reads the parent's instead.

## Test

`the_retry_of_a_held_fork_gets_the_passes_of_the_players_whom_it_waits_for`, which failed without the fix.

## Cost

None. The retry still waits while the parent is held too.
