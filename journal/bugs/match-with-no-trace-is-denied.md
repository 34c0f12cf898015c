# A live match whose group had no trace on any disk got a 404

**State:** fixed. **Found by:** the work on an independent review's findings.

## How it showed

A group was founded while its third host was down, and the other two disks were wiped. Its match got a 503 while another
group stood still. Once that other group's damage was accepted, it got a 404, though nobody had accepted the match's loss.

## Cause

The wiped hosts stopped doubting once every replica in the cell had a leader. No disk named the lost group, so nothing waited
for an order about it.

## Fix

A host whose disk has forgotten tells the others. If two do so together, the register records for good that a group may be gone. An id whose
group no host knows then gets a 503 that names the group, and `accept-damage` for that group turns it into a 404. The same is recorded when `init` replaces an
erased key group.

New hosts do not count: the register keeps an early incarnation of each host, which tells a wiped one from a new one. Nor do disks that are
replaced one after another, if the cell was whole for a second in between.

## Test

`a_match_that_only_two_wiped_disks_held_is_not_denied_after_an_order_for_another_group`,
`a_group_with_no_trace_is_in_doubt_through_a_power_cut_until_its_own_order`, `two_hosts_that_joined_idle_do_not_pass_for_new_ones_when_they_are_wiped`
and `disks_that_are_replaced_one_after_another_leave_no_doubt`.

## Cost

In a cell that has had such a loss, a made-up match id gets a 503 and not a 404, until [an order for the whole cell](doubt-about-unknown-groups-never-ended.md). Ids of groups that exist or were disbanded are not affected.
The register has about 12 more bytes for each host.
