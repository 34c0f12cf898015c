# The archive denied matches after two faults

The first [seeds of the archive's core](../archive-core.md) found these. In each, the feed came to an end without a result whose two copies were both gone, where it should have
given a 503. The tests are in `crates/testing/sim/tests/custody.rs`, and each failed before its fix.

| Cause | Fix | Test |
|---|---|---|
| A folder was replaced under its host, which compared the empty one with a backup before it next judged its store. It then counted as having filled that backup. A bare mount point likewise let `health` pass with one copy | A check counts only if the folder is still in its place, and a volume's return begins a new epoch | `a_folder_that_was_just_replaced_does_not_vouch_for_a_backup`, `a_bare_mount_point_does_not_pass_for_a_folder_whose_copies_are_checked` |
| `accept-loss` was on one disk when it returned, and that disk was wiped | The command tells the other hosts first | `an_accepted_loss_outlasts_the_disk_of_the_host_that_took_the_command` |
| A host with last copies rebooted on a backup, and noted that it had passed them on before a witness exposed it | It notes that only once every host that is not lost has checked its disk | `a_backup_that_has_yet_to_be_exposed_does_not_count_as_having_passed_on_its_last_copies` |
| A known backup passed for right beside one that was not yet exposed, and filled it. The two restores then seemed not to overlap | A known backup waits until all disks are checked | `a_backup_that_has_yet_to_be_exposed_does_not_vouch_for_another` |

For the last, we first kept only the unexposed backup from vouching. The same story then failed the other way round. We took that first rule for needless, until a seed wiped
the unexposed backup before any host had checked it: `a_backup_that_is_wiped_before_it_is_exposed_has_not_vouched_for_another`. Both rules hold now.
The fifth was in [a bucket](emptied-bucket.md).

## Two more in 100,000 seeds

| Cause | Fix | Test |
|---|---|---|
| A known backup vouched for a host that had yet to fill it. That one had just been restored too, and took the two restores not to overlap | It vouches only for a host that has filled it, or with which it shared no last copies | `a_known_backup_does_not_vouch_for_a_host_that_has_yet_to_fill_it` |
| A host with last copies missed the feed's listing, and passed them on before its silence was weighed. The feed came to an end too soon, though nothing was lost | Silence is also weighed by the roster from before the listing. A search does the same, with no test of its own | `the_feed_does_not_end_without_last_copies_that_were_passed_on_after_its_listing` |

Our first story for the former still failed with the fix. It gave the second backup no sure witness, which is `archive-backup-unnoticed`. With a witness, it fails only without the fix.
