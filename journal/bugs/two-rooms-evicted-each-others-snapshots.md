# Two rooms evicted each other's snapshots without end

**State:** fixed. **Found by:** the simulator's seed 9032399 of `restarts,snapshots,saves`.

## How it showed

With `periodic_uploads` and a full snapshot cache, a player uploaded one snapshot five times a second. It was gone each time before the edge had fetched it, so two joiners never got a turn.

## Cause

A room fetched its newest snapshot again as soon as that was evicted, from a player or the archive. That evicted another room's, which did the same.

## Fix

An evicted snapshot is fetched again only when somebody needs it.

## Test

`a_periodic_upload_that_is_evicted_is_repeated_only_for_an_asker`, which failed first.

## Cost

A joiner may wait for an upload while the cache is full, as it does without `periodic_uploads`.
