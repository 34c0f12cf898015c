# A substitute who was named in a pause or a lobby forfeited before its time

**State:** fixed. **Found by:** an independent test of the SDKs.

## How it showed

One who was named 2 s before `start_timeout_s` ran out was a no-show. One whose forerunner went in an official's pause was a quitter once the seat was dropped.

## Cause

Only an assignment began a lobby's wait again. A pause has no turns, so its `Lagging` is in the substitute's first turn, and passed for its own.

## Fix

In format 3 a substitution begins the lobby's wait again. Both SDKs give a substitute its time if the seat lags from its first turn on.

## Test

`a_substitute_in_a_lobby_has_its_own_time_to_come`. The SDKs' rule and its tests have since [been replaced](lagging-decided-who-forfeits.md).

## Cost

The turns do not show whether the forerunner went in that pause or was only replaced, so it does not forfeit.
