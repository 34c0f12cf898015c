# One old disk beside one damaged record lost a committed entry

**State:** fixed. **Found by:** an independent review (T3).

## How it showed

In the simulator, 26 of 4,500 mixed seeds broke Raft's invariants, although the damaged host had logged how far its log
had come.

## Cause

An entry that only one replica was known to have had was given up as uncommitted. But no majority was current, so its
second copy could have been on a backup.

## Fix

A group stops whenever a replica is known to have come further than the best log that can be assembled. In the other
seeds the damaged host could not tell how far it had come, and there [the hosts'
ages](backups-passed-after-a-reboot.md) show that the backup is old.

## Test

`a_turn_that_one_disk_is_known_to_have_lost_is_not_given_up_beside_a_backup` and
`an_old_disk_beside_a_damaged_one_loses_no_committed_entry`.

## Cost

A group stops for `accept-damage` if damage takes an entry that only one disk had, while no majority of its voters is
current. That happens in about four of the simulator's ordinary seeds in a thousand. The simulator gives the order only
for a group of which it has destroyed a sole copy, and still demands every promise.
