# A segment that vanished under a running host was never noticed

**State:** fixed. **Found by:** an independent review (S7, R9).

## How it showed

The same files were deleted on two running hosts, and `health` passed after a full scrub. The third host got an empty
disk, and the match's first turns were gone.

## Cause

The scrub verified the files that the directory listed, and nothing compared those with the ones that the host relied
on.

## Fix

`Segments` remembers what it found at the start and has saved since. Every 2 s the scrub compares that with the
directory, and reports a missing file as damaged.

## Test

`a_segment_that_vanishes_from_a_running_host_is_fetched_again`.

## Cost

One listing of the directory every 2 s, at the lowest priority.
