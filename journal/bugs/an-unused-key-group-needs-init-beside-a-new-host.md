# A key group that never had a leader needs `init` beside a new host

**State:** open. **Found by:** the simulator, as seed 1070021937 of `--snapshots --late-votes`.

## How it showed

The power failed 139 ms into a new cell's life. Of the key group's three founders, only host 1 had saved its log. The other two learned of the group after their reboot, when their invitations were no longer good.
Host 1 was wiped before the group had had a leader. Host 5 joined the cell with a blank disk before a new key group could be founded.
From then on every host said that the cell awaits `init`, no match was created, and the cell never became whole (P8). No key had ever been taken, so nothing was lost.

## Cause

A key group that no host holds is replaced with no order, unless two disks may have erased it. `may_have_been_erased` in `host/key_group.rs` counts every host that is in doubt, and a new host is, since its disk might have been wiped.
That makes two. A doubt ends only once the key group has had a leader, so waiting does not help. [A lost founding of a group of rooms](a-lost-founding-stops-beside-a-new-host.md) stops for a like reason.

The seed fails in the same way at `6a5aa35d`, so the later changes to placement and admission did not cause it.

## Fix

None yet. `ironfield admin init` ends the stop. Three ideas were weighed, and none was built.

- Pass over a blank host that nobody remembers to have run. That is unsafe, since those who knew it may be wiped or on backups. Keys would then be dropped with no order, and a retried create would make a second match.
- Count only the founders, whom the register names. That is unsafe too, since the group may have moved to other hosts.
- Record in the register that the key group has had a leader, and count only the founders until then. That may be sound. It changes the formats, and needs an argument for the disks that lose that record.

The simulator's check is unchanged, since the stop is needless. So the seed still fails.

## Test

`a_key_group_that_only_a_wiped_disk_had_is_replaced_beside_a_new_host` is expected to fail, once it has shown that the order works. `a_key_group_that_only_a_wiped_disk_had_is_replaced` is the same story without the new host, and passes.

## Cost

None.
