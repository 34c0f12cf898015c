# Two volumes that were away for seconds needed `accept-archive`

**State:** fixed. **Found by:** an independent tester of the archive.

## How it showed

In an idle cell, one host's archive volume went away, and another's 4 s later. Both came back whole. The hosts then said that their folders were empty, and the cell
archived nothing until an operator accepted that. Nothing was lost.

## Cause

[The count of writes](any-marked-folder-passed-for-the-archive.md) brought this. A running host filled and marked its empty mount point within a second, which made the
volume an earlier copy. The second host then saw no other empty folder and did the same. Two earlier copies wait for an operator.

## Fix

If a running host finds its folder on another device, or at the end of another link, it waits a minute before it marks it. The second host then sees two empty
folders, stores nothing, and believes its volume when that is back. A host also has its folder compared again as soon as it finds a new id in it, so that it does not take
one for filled because the one before was.

## Test

`two_volumes_that_go_away_one_after_the_other_need_no_order_when_they_are_back`, `only_another_volume_is_waited_for_and_not_for_ever`.

## Cost

A disk that is replaced under a running host is marked after a minute at the earliest. Until then `health` fails, and that host denies nothing. The order is still needed if both
hosts have marked their mount points: after a longer absence or a restart, or if the volumes are bind mounts from the mount point's own file system.
