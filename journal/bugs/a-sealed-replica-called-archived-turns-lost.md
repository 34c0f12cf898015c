# A sealed replica called turns lost that the archive had

**State:** fixed. **Found by:** a review of [an earlier fix](a-leaving-replica-took-a-seals-last-segments.md).

## How it showed

The last replica of a sealed group archived a match, and its segment was then damaged. For the hour that it stayed, it told spectators that the turns were lost.

## Cause

It judged only by the hosts' disks.

## Fix

It stops serving a match whose turns no running host can read, if it has archived those or the register shows its log to be archived.
Clients get `NoSuchMatch`, as for any match that has gone to the archive.

## Test

`the_last_sealed_replica_calls_no_turns_lost_that_the_archive_has`.

## Cost

A player who returns then is not told of the cut-off, as after the replica is dropped. Before format 3 a restart forgets what was archived.
