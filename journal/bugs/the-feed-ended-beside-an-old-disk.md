# The feed said "caught up" beside one host on an old disk and one that was down

**State:** fixed. **Found by:** an independent tester of the archive.

## How it showed

Five matches were archived on hosts 1 and 2 while host 3 was down. Host 1 came back on a backup of its whole disk, host 3 returned, and host 2 was down. Both running hosts
were still catching up, but gave an empty page of the feed that lacked all five results. They came once host 2 was back.

## Cause

The feed lets one silent host pass, since every batch has two copies. A folder that is restored with its data directory has the right stamp, so its listing was trusted.

## Fix

While a host that is not lost is silent, a page is empty only if no other host is still catching up.

That left a gap, since a host is ready once its groups have caught up, which may be before its folder has been filled. So a host whose restart marker does not prove its disk
current also records which hosts have compared folders with it since, and keeps that through restarts. A page is not empty while one of the others is silent and not lost.
A plain restart, which the marker proves, holds nothing up, and nor does a new host.

A second tester got the empty page back by draining both hosts, which hid that they were not ready. A draining host now counts as not ready.

## Test

`the_feed_does_not_say_caught_up_while_one_holder_is_down_and_the_other_is_on_an_old_disk`, `a_drain_does_not_hide_from_the_feed_that_a_host_is_on_an_old_disk`,
`the_feed_waits_for_a_silent_holder_until_an_old_disks_folder_has_been_filled`, `the_feed_waits_for_a_silent_host_while_another_is_not_ready_even_if_that_drains`.

## Cost

While one host is silent, an empty page takes one more round of calls, and is a 503 for as long as another host is not ready.
No server can tell a reboot from a backup. So if a host reboots beside a dead one, readers get every result that can be found, and then a 503 in place of the empty page,
until the dead host returns or is accepted as lost. The 503 says so, and so does `health`.
That is so with a shared folder too. The record and the listing of the feed each have a new member.
