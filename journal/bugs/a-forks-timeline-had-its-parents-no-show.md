# A smooth fork's timeline had its parent's no-show

**State:** fixed. **Found by:** an independent test of a ranked season.

## How it showed

Both players played the fork without trouble. Its timeline had `never_came` for a player who had been replaced in the parent.

## Cause

The timeline's roster took every occupant that the result lists.

## Fix

It leaves out those who had lost their seat by the end of the recorded turns.

## Test

`a_forks_timeline_is_told_only_of_its_own_players`.

## Cost

None for a fork. A match from a replay needs format 5.
