# Backups passed for a power cut, and whole disks for backups

**State:** fixed. **Found by:** independent reviews of recovery.

## How it showed

Hosts that rebooted on backups which no other host could expose played the lost turns again, with other contents. To narrow that, two machines that
had booted on empty volumes took their own disks for old, and their groups waited for `accept-damage`.

## Cause

The hosts see the same after a power cut and after such backups, and nobody asked the players.

## Fix

A survey that no majority vouches for calls for a hold, and a player who is ahead cuts the match off. So a run on an empty volume need no longer
mark every other disk as old.

## Test

`backups_that_are_newer_than_anything_a_witness_has_heard_change_no_turn`, `backups_from_before_the_cell_grew_change_no_turn`,
`an_unwitnessed_backup_beside_a_wiped_disk_changes_no_turn_while_one_host_is_down`, `a_run_on_empty_volumes_does_not_let_backups_pass`,
`a_group_goes_on_by_itself_when_two_machines_that_booted_on_empty_volumes_get_their_own_back`.
