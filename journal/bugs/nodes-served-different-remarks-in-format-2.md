# In format 2, nodes served different replays of one match

**State:** fixed. **Found by:** an independent review of the fixes.

## How it showed

Only the leader's node had the snapshots' digests in a replay, so only its copy convicted forgers. An upgrade also changed the replay of a match that had just ended. No release had this.

## Cause

The remarks are worked out at each request, and their new digests were not tied to the format. A call in format 2 drops them.

## Fix

The room notes whether it ended in format 3, and otherwise gives the remarks of format 2. The stricter rules for `agreed` are not tied to the format on purpose, so that no forged result passes in an older one. What that leaves is a known issue.

## Test

`the_remarks_have_digests_only_if_the_match_ended_in_a_format_that_carries_them`.

## Cost

Forged bytes under a true hash are exposed only in format 3.
