# Downloads took the room that a host keeps for its matches

**State:** fixed. **Found by:** an independent review (S4).

## How it showed

The read-only key made 16 slow downloads of a 20 MiB replay at each of two hosts whose folders lacked it. Both disks fell to 0 bytes, and 3 of 12 live
matches had no turn in 30 s.

## Cause

A copy from another host's folder might use the reserve, whether it was for archiving or for a client. The temporary files of a replay that is put together
from segments never looked at the free space.

## Fix

Only archiving may use the reserve.

## Test

`nor_does_a_replay_from_another_hosts_folder_or_from_its_segments`.

## Cost

A host that is down to its reserve answers 503 for a replay of over 1 MiB, unless its own folder has it. The call that fetches an object has a new field.
