# Each run of the tests left 350 restart markers in memory

**State:** fixed. **Found by:** an independent review (T8).

## How it showed

Markers stayed in `/dev/shm` for a week. A container's usual 64 MB would have been full after about 45 runs.

## Cause

Local clusters did not set `RUNTIME_DIRECTORY`.

## Fix

Each local cluster has a temporary folder for its markers, in the load tester, `ironfield dev` and the tests.

## Test

`a_local_cluster_takes_its_restart_markers_with_it`.

## Cost

None.
