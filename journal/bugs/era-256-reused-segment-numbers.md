# Era 256 used the segment numbers of era 0 again

**State:** fixed. **Found by:** an independent review (the known limits).

## How it showed

By reading. Each reboot beside an accepted loss begins an era, and after 255 a returning disk's segment could pass for a
new one.

## Cause

A segment number had eight bits for its era, and fell back to zero.

## Fix

Segment numbers have 64 bits, which hold any era. [They now have the whole term](the-last-file-of-a-number-may-be-of-the-lost-history.md).

## Test

`each_era_is_later_than_the_last`.

## Cost

The formats of segments and checkpoints changed.
