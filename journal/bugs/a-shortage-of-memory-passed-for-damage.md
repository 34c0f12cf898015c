# A shortage of memory passed for damage

**State:** fixed. **Found by:** an independent test of the core.

## How it showed

A node at its limit on memory called sound segments damaged, and refused a valid fork with a 400. If its group was sealed meanwhile, the last copy of a match's turns was given up and deleted.

## Cause

Every error in unpacking was taken for bad bytes, also Zstandard's failure to allocate its window.

## Fix

`StreamError::of_unpacking` tells the two apart, for segments, uploads and the archive's check of a replay. A segment's reader waits a shortage out, and the API answers 503, as it now does if the upload cannot be read back.

## Test

`a_shortage_of_memory_passes_neither_for_damage_nor_for_a_bad_replay`.

## Cost

None.
