# A read error at the end of the log was taken for a torn write

**State:** fixed. **Found by:** an independent review (S2).

## How it showed

The last pages of two logs gave `EIO` while the third host lagged. Twenty turns were closed again with other contents,
and no host logged any damage.

## Cause

Unreadable pages were read as zeros, so the log found no receipt and reported no gap. The next run also used the hidden
batches' numbers again.

## Fix

An unreadable page behind the last record is a gap, which puts the host in doubt. The log goes on from a number that the
file cannot hold. A host in that state trims nothing while none of its replicas runs, so a restart after the error has
passed finds the hidden turns again.

## Test

`an_unreadable_end_is_a_gap_and_is_all_there_once_it_can_be_read_again`.

## Cost

A bad page in the unused end of the newest file also costs the proof of a restart.
