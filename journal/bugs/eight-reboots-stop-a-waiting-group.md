# Eight reboots of two hosts stopped a waiting group whose disks were whole

**State:** fixed. **Found by:** the simulator.

## How it showed

A group waited for its third host. The other two each rebooted eight times, and took part in some other group each time.
When the third returned, the group stood still, though no disk had lost anything. The simulator met it with
`--upgrade --first 32088506 --count 1`, and beside one old disk with `--restarts --first 41008417 --count 1`.

## Cause

Witnesses remembered eight incarnations of a host. A replica that last took part before those could be a backup that nobody
can find out, so it was in doubt. Two such replicas stop their group.

## Fix

A host keeps the age of every incarnation since the oldest in which one of its replicas last took part. Witnesses drop an incarnation only
once the host itself has.

## Test

`a_waiting_group_goes_on_by_itself_after_two_hosts_have_rebooted_eight_times`, which also tries 40.
`a_witness_is_believed_however_often_two_backups_have_restarted_while_it_was_down` still holds.

## Cost

While a replica waits, the register grows by about 14 bytes with each reboot of its host. It keeps at most 256 incarnations, beyond which
the replica is in doubt as before.
