# The feed said "caught up" beside one host on an old disk and one that was down

**State:** partly fixed. **Found by:** an independent tester of the archive.

## How it showed

Five matches were archived on hosts 1 and 2 while host 3 was down. Host 1 came back on a backup of its whole disk, host 3 returned, and host 2 was down. Both running hosts
were still catching up, but gave an empty page of the feed that lacked all five results. They came once host 2 was back.

## Cause

The feed lets one silent host pass, since every batch has two copies. A folder that is restored with its data directory has the right stamp, so its listing was trusted.

## Fix

While a host that is not lost is silent, a page is empty only if no other host is still catching up.

**What is left.** A host is ready once its groups have caught up, which may be before its folder has been filled. If the other holder stops in between, the page is still
empty too early. No result is lost, and the cursor does not pass it. To wait until every host has compared its folder would stop the feed after any restart beside a dead host.

A second tester got the empty page back by draining both hosts, which hid that they were not ready. A draining host now counts as not ready.

## Test

`the_feed_does_not_say_caught_up_while_one_holder_is_down_and_the_other_is_on_an_old_disk`. What is left is shown by
`the_feed_waits_for_a_silent_holder_until_an_old_disks_folder_has_been_filled`, which is expected to fail.

## Cost

While one host is silent, an empty page takes one more round of calls, and is a 503 for as long as another host is not ready.
