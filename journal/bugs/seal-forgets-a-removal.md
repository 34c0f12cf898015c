# After two lost disks, a seal can forget a removal that was answered just before, and admit that pass

**State:** open, and no fix has been tried. **Found by:** an independent test of recent fixes.

## How it showed

After two lost disks, a seal can forget a removal that was answered just before, and admit that pass. It was seen twice, and not traced.

## Cause

It is not traced. The removal was apparently only on the lost disks.

## Test

None.
