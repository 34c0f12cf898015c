# A key group that never had a leader needs `init` beside a new host

**State:** fixed. **Found by:** the simulator, as seed 1070021937 of `--snapshots --late-votes`.

## How it showed

The power failed 139 ms into a new cell's life. Of the key group's three founders, only host 1 had saved its log. The other two learned of the group after their reboot, when their invitations were no longer good.
Host 1 was wiped before the group had had a leader. Host 5 joined the cell with a blank disk before a new key group could be founded.
From then on every host said that the cell awaits `init`, no match was created, and the cell never became whole (P8). No key had ever been taken, so nothing was lost.

## Cause

A key group that no host holds is replaced with no order, unless two disks may have erased it. `may_have_been_erased` in `host/key_group.rs` counts every host that is in doubt, and a new host is, since its disk might have been wiped.
That makes two. A doubt ends only once the key group has had a leader, so waiting does not help. [A lost founding of a group of rooms](a-lost-founding-stops-beside-a-new-host.md) stops for a like reason.

The seed fails in the same way at `6a5aa35d`, so the later changes to placement and admission did not cause it.

## Fix

A host that has never been admitted, and has no witness, cannot have had a replica, so its doubt no longer counts. And a host that lacks the key group and has never seen it led bears no witness to a new one.
So the new host waits outside until the group has been replaced. That pause is lifted once a host is lost or removed, since the new one may then be needed.

For this to drop keys, the witnesses' disks must all have forgotten the new host. They are then in doubt themselves, and count.

Three other ideas were weighed.

- Pass over a blank host that nobody remembers to have run. That is unsafe, since one disk's memory is all that it rests on.
- Count only the founders. That is unsafe too, since the group may have moved to other hosts.
- Record in the register that the key group is open, and count only the founders until then. A new cell spends its first seconds in format 1, which has no place for that, and those are the seconds that matter.

## Test

`a_key_group_that_only_a_wiped_disk_had_is_replaced_beside_a_new_host`.

## Cost

A cell that waits for `init` lets no new host in until it has had it.
