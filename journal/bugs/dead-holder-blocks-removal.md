# A host that stopped with unarchived evidence cannot be removed, even once another host has archived it

**State:** open, and no fix has been tried. **Found by:** an independent test of recent fixes.

## How it showed

A host that stopped with unarchived evidence cannot be removed, even once another host has archived it. Only that host can say that it has none.

## Cause

`Obstacle::Evidence`, in `api/removal.rs`, goes by a flag that only that host clears. That fix stays, since the old bug lost data.

## Test

None.
