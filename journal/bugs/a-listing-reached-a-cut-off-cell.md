# A listing did not name a cell that was cut off

**State:** fixed. **Found by:** an independent test of the promises.

## How it showed

`audit/promises/run regions --seed 3103` got a listing with no `unreachable_cells` while cell 0 was cut off.

## Cause

The scene was wrong. It adds hosts 7 to 9 just after it lays the cut, which leaves them out. It then asked host 9, which reached cell 0 and rightly said so.

## Fix

The scene asks only a node that the cut covers, and names that node if the check fails.

## Test

That scene.

## Cost

None.
