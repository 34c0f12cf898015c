# A logout could delete the restart marker

**State:** fixed. **Found by:** an independent review.

## How it showed

Markers were deleted under running hosts, as logind does. With one host dead, a plain restart of another then stopped their matches.

## Cause

The host went on writing to the deleted file.

## Fix

The log thread makes the file again within seconds, and when it stops. The marker of a stopped host can still be deleted, which has the effect of a reboot.

## Test

`a_restart_beside_a_dead_host_resumes_though_the_markers_were_deleted`.
