# Backups from before an upgrade were not held

**State:** fixed. **Found by:** an independent review.

## How it showed

A cell was backed up, upgraded to format 2, and rebooted on those backups. Its matches played on at once from the old logs, with no hold.

## Cause

The backups took the cell back to format 1, which has no holds. Its groups recovered in a moment, and it moved to format 2 three seconds later.

## Fix

A replica that would call for a hold first waits for format 2, unless some node is known to keep the cell from it. That wait used to end after eight seconds, and an independent test
then changed 61 turns beside one dead host that had no part in the match. It now lasts until that host returns or its loss is accepted, and `health` names the host.
So a true power cut in format 1 needs an operator if any host stays dead.

## Test

`backups_from_before_an_upgrade_change_no_turn`, `disks_of_format_1_that_may_be_backups_wait_for_a_dead_host_or_for_its_loss`, and
`a_power_cut_in_format_1_waits_for_no_newer_format_that_a_node_keeps_out_of_reach`.
