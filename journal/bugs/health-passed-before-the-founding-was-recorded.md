# `health` passed before a new cell's bucket had its founding

**State:** fixed. **Found by:** a review of an unsteady test.

## How it showed

For up to 5 s after a new cell was first well, its bucket could lack the record of its founding.
If every disk were wiped in that time, nothing would show the next founding that matches had been lost.

## Cause

A host wrote that record only to an archive that it had chosen in an earlier round, and rounds are 5 s apart once it has chosen.

## Fix

It writes the record in the round that chooses, before the verdict. A write that fails still holds nothing up, and is tried again.

## Test

`a_new_cell_is_not_well_before_its_bucket_has_its_founding`. Without the fix it failed one run in four, on a disk with fast syncs.

## Cost

None.
