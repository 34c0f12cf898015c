# Two volumes that come back together after a long absence need `accept-archive`

**State:** open. **Found by:** an independent tester of the archive.

## How it showed

Two hosts each ran without their archive volume, at different times, for long enough to fill and mark the empty mount point. Both then got their volumes back, said that
their folders were empty, and archived nothing until an operator accepted that. Nothing was lost, and nothing was denied.

## Cause

Once a mount point is marked, the volume is an earlier copy, and [two of those wait for an operator](two-volumes-that-came-back-needed-an-order.md).

## Fix

A folder that is an earlier copy now goes on archiving, since a write is always safe. A bare mount point still takes nothing, because a write there would make an earlier copy of
the volume that is about to return. The order is still needed before anything is denied. The mount points have counted as copies, and may have the only two of a match that ended meanwhile. They are out of sight once the volumes are back, and the third host cannot know what it
missed. A fix must show that they have no such match. We worked out two ways on paper, and built neither.

- Each host saves the count of writes at which all of its objects were last on three machines, and two hosts whose counts have not moved since need no order. That would pass the test, but any match
  that ends after the last comparison undoes it. So it helps only a cell that is idle.
- A host that stores an object on only two machines saves that before the match is released, and clears it once repair has caught up. Two earlier copies need no order while no host has that note.
  This works in a busy cell, but the evidence is the absence of a note. It is lost if the writer's disk refuses it, is wiped or is restored, or if the writer is removed before the holders have compared folders.
  Each of those would need a rule of its own, and a gap in one would turn a wait into a 404.

The order loses nothing if `replays` and `feed` are first copied from under the mount points, as the runbook says. So we kept the wait.

## Test

`two_volumes_whose_mount_points_were_filled_need_no_order_when_they_are_back` is expected to fail.
`two_volumes_that_return_together_go_on_archiving_and_deny_nothing` passes.

## Cost

None.
