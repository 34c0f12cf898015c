# The retry of a keyed fork with `players` has got a 400 after the first try got a 201

**State:** open, and no fix has been tried. **Found by:** an independent test of recent fixes.

## How it showed

The retry of a keyed fork with `players` has got a 400 after the first try got a 201. It was seen once, before the upgrade in a run that began on a02fbb64. The parent was a fork whose seat changed hands in its lobby.

## Cause

It is not traced. The retry may be checked against the parent as that is by then.

## Test

None.
