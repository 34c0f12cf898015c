# Two backups forked a match after a reboot, though the third host had heard both later

**State:** fixed. **Found by:** an independent review (R5).

## How it showed

Two hosts were restored and rebooted, which cleared their markers. Sixty turns changed.

## Cause

No host remembered how far its peers' disks had come.

## Fix

Every frame carries its sender's *age*, the number of batches that its incarnation has synced. The register keeps the
ages of each host's last eight incarnations. A host that finds a higher age than its disk has is in doubt, and its
answers do not count until it has found that out. One counter for each host would not do, because a restored host would
soon count past it.

An incarnation ages only once one of its replicas has taken part. In a first version every start counted, so eight restarts
pushed the evidence out of the register. A replica that has not recovered while its host aged in [256 incarnations](eight-reboots-stop-a-waiting-group.md) is in doubt.

## Test

`two_backups_that_the_third_host_heard_later_stop_their_group_though_all_have_rebooted` and
`a_host_outside_the_group_is_a_witness_too`.

## Cost

A group stops for `accept-damage` if two of its hosts each reboot 256 times while it waits and their other groups run.
A few bytes in each frame between hosts, and about 70 in each batch. A host that is idle beside busy ones syncs once a
second. The formats changed.
