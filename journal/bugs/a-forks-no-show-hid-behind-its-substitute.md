# A fork's no-show did not forfeit if its substitute never came

**State:** fixed. **Found by:** an independent review of the fixes.

## How it showed

The ruling listed no former occupant, though the result had the no-show.

## Cause

`adjudicate` counted play in the recorded turns as play in the fork.

## Fix

Both SDKs forget it at each `Started`, as the room does.

## Test

`a_forks_no_show_forfeits_if_its_substitute_never_comes_though_it_played_in_the_parent`, and its twin in TypeScript.

## Cost

None.
