# A failover forgot the snapshot of an official's pause

**State:** fixed. **Found by:** an independent test of the rules of a match.

## How it showed

The leader died while the snapshot was on its way up, and none was ever archived.

## Cause

Only the order began the search, and only in its leader's memory.

## Fix

In an official's pause the search begins again whenever a backer of the newest snapshot connects, until that is archived. `end`, `suspend` and `save` also wait in a leader's memory, but are answered only once they are saved.

## Test

`the_snapshot_of_an_officials_pause_is_archived_by_the_next_leader_whenever_its_players_find_it`.

## Cost

None.
