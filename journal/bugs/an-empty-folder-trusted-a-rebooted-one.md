# An empty folder was filled from one that might be a backup

**State:** fixed where one folder is empty. **Found by:** a review of the known issues.

## How it showed

`archive-backup-unnoticed`: one holder of a match lost its folder, and the other rebooted on a backup that no host could expose. The match got a 404, and `health` passed.

## Cause

An empty folder waited for an order only beside a disk that was known to be old. The only witness may have been the disk that is now empty.

## Fix

It waits beside any host on another machine that has rebooted since the two last compared folders, unless the two are of one zone that others cover.

What is left: both holders are on backups, and at most one is known to be. That looks like any power cut, so a rule against it would need an operator after each.

## Test

`an_empty_folder_beside_a_backup_that_nobody_knows_to_be_old_denies_no_replay`. `two_backups_that_nobody_knows_to_be_old_deny_no_replay` is expected to fail.

## Cost

A power cut that also breaks a disk now takes one `accept-archive`, and so does a reboot while another host's folder is lost or being refilled. Until then, unknown matches and the feed's end get a 503.

That stop cannot be lifted safely. Say the third host lost power first, the second was backed up at that moment, and a match then ended on the other two. Once the first is wiped and the second restored, every disk is as after one power cut that broke the first.
`a_power_cut_that_breaks_one_disk_needs_no_order` is expected to fail, after it has shown that the order loses nothing.
