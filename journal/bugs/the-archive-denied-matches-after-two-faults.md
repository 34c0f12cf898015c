# The archive denied matches after two faults

**State:** fixed. **Found by:** a simulation of the archive, in a restructuring that was never released.

## How it showed

Both copies of a match were gone, and it got a 404 with no order. Or, as the known issue `two-wipes`, `health` passed while a refilled host's record still called its folder old.

## Cause

A host took a comparison of folders as proof that it had lost nothing, although the other folder was itself in doubt.

## Fix

| What went wrong | The rule now | Test |
|---|---|---|
| A folder was emptied under its host, which compared it with a backup before it next read its mark | A check counts only if the folder is still in its place | `a_folder_that_was_just_emptied_does_not_vouch_for_a_backup` |
| A volume came back before the canary missed it | Its return begins a new epoch | `only_another_volume_is_waited_for_and_not_for_ever`, for the rule alone |
| `accept-loss` returned while one disk alone had the order | It first tells the hosts that answer | `an_accepted_loss_outlasts_the_disk_of_the_host_that_took_the_order` |
| A backup noted that it had passed on its last copies, and was exposed afterwards | It notes that only once every host that is not lost has checked its disk | `a_backup_that_has_yet_to_be_exposed_does_not_count_as_having_passed_on_its_last_copies` |
| A known backup and one that was not yet exposed filled each other, so their restores seemed not to overlap | Neither vouches until the disks are checked | `a_known_backup_and_one_that_has_yet_to_be_exposed_do_not_vouch_for_each_other` |
| A known backup vouched for a host that had yet to fill it | It does so only if the two shared no last copies | `a_known_backup_does_not_vouch_for_a_host_that_has_yet_to_fill_it` |
| A silent host passed on its last copies between the feed's listing and its verdict | Silence is also weighed by the roster from before the listing | None: the window is too short for real processes |
| `two-wipes` | A host has a problem until its record says that its folder is whole | `a_host_that_has_been_filled_is_not_well_until_its_record_says_so` |

## Test

They are in the table. The simulator does not reach this crate.

## Cost

A restored host gives 503 for unknown matches until all disks have been checked, and `health` passes one sync later.
