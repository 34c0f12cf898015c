# Eight reboots of two hosts stop a waiting group whose disks are whole

**State:** open. **Found by:** the simulator.

## How it showed

A group waits for its third host. The other two each reboot eight times, and take part in some other group each time.
When the third returns, the group stands still, though no disk has lost anything. The simulator met it with
`--upgrade --first 32088506 --count 1`.

## Cause

Witnesses remember eight incarnations of a host. A replica that last took part before those could be a backup that nobody
can find out, so it is in doubt. Two such replicas stop their group.

## Fix

None yet. It takes `accept-damage`. Witnesses could keep an incarnation for as long as a replica depends on it.

## Test

`a_waiting_group_goes_on_by_itself_after_two_hosts_have_rebooted_eight_times` is expected to fail. The same story passes
with seven.

## Cost

None.
