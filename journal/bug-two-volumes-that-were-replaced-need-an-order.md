# Two volumes that come back together after a long absence need `accept-archive`

**State:** open. **Found by:** an independent tester of the archive.

## How it showed

Two hosts each ran without their archive volume, at different times, for long enough to fill and mark the empty mount point. Both then got their volumes back, said that
their folders were empty, and archived nothing until an operator accepted that. Nothing was lost, and nothing was denied.

## Cause

Once a mount point is marked, the volume is an earlier copy, and [two of those wait for an operator](bug-two-volumes-that-came-back-needed-an-order.md).

## Fix

Not tried. The mount points have counted as copies, and may have the only two of a match that ended meanwhile. A fix must show that they have none, and a mistake there would deny a replay.

## Test

`two_volumes_whose_mount_points_were_filled_need_no_order_when_they_are_back` is expected to fail.

## Cost

None.
