# A key is forgotten when its match's cell is retired

**State:** open. **Found by:** an independent test of the operator's tools.

## How it showed

A cell was closed, stopped and retired within an hour of some keyed creates. Of 16 retries, 11 made a second match.

## Cause

A key whose home is its match's cell is in no other key group, and `close-cell` does not wait for keys to expire.

## Fix

None has been tried. `close-cell` could wait until the key group is empty, which would also mend `old-key-outlives-its-home`. But a closed cell
goes on tying the keys whose home it is, so it never empties. Waiting only for the keys of its own matches would make a retirement take over an hour.
Leaving the keys in the archive for the other cells would cost no wait, and needs a new stored object.

## Test

`a_key_outlives_the_cell_of_its_match`, which is expected to fail.
