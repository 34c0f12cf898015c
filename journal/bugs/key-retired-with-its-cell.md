# A key is forgotten when its match's cell is retired

**State:** fixed. **Found by:** an independent test of the operator's tools.

## How it showed

A cell was closed, stopped and retired within an hour of some keyed creates. Of 16 retries, 11 made a second match.

## Cause

A key whose home is its match's cell is in no other key group, and `close-cell` does not wait for keys to expire.

## Fix

`close-cell` waits until the keys of the cell's own matches have expired. The key group notes, for each cell, when the last key of that
cell's matches will have gone. Keys from before format 4 have no such note, so they all count. That also covers a key that format 1 tied in
its home and its match's cell only (`old-key-outlives-its-home`).

| Option | Why not |
|---|---|
| Wait until the key group is empty | A closed cell goes on tying the keys whose home it is, so it never empties |
| Scan the keys at each `close-cell` | Up to 500,000 rows on the thread that closes turns, and it cannot tell a key of format 1 |
| Wait an hour by the wall clock | A cell that has no keys would wait too, and a wrong clock would decide |
| Leave the keys in the store for other cells | Every keyed create would then need the store |

The price is that a retirement takes up to 70 minutes from the cell's last create. Its longest match usually takes an hour anyway.

## Test

`a_cell_is_not_stopped_while_it_has_the_keys_of_its_matches` and `a_cell_is_needed_for_the_keys_of_its_own_matches_and_of_older_formats_only`.
