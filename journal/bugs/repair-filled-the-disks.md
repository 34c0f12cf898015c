# After one host died, the archive's repair filled the other disks and stopped live matches

**State:** fixed. **Found by:** an independent review (S4).

## How it showed

Four hosts had data and archive on one disk each. One died, and 100 s later the others had no byte free.

## Cause

Repair never looked at the free space.

## Fix

A host refuses a repair's copy that would leave it less than one and a half times `--disk-reserve-mib`. Repair then
prefers other hosts, and `health` says that there is no room.

A large replay on its way to or from a client likewise gets no temporary file that would take the reserve.

## Test

`repair_takes_none_of_the_room_that_a_host_keeps_for_its_matches`,
`a_replay_on_its_way_takes_none_of_the_room_that_a_host_keeps_for_its_matches`.

## Cost

A host that is down to its reserve answers 503 for a replay of over 1 MiB that it would have to fetch.
Objects stay short of a copy while no host has room. Two calls between hosts have a new field.
