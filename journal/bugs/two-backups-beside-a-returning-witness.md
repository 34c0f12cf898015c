# A witness ignored the late frames that showed a backup to be old

**State:** fixed. **Found by:** the simulator (seed 970022095).

## How it showed

In `--mix restarts,forget,losses`, one host was cut off. Within 120 ms the other two were put on backups, and one of them rebooted. The group then went on
without entries that both had acknowledged, with no order. It has not been shown on real processes.

## Cause

What the rebooted host had sent during the cut was still in the network, and each frame said how much that host had saved. When the path healed, the third host
heard the new incarnation first. So it dropped those frames as superseded, before it had noted their ages. Nothing else could show that the backup was old, and the group took
it for one forgetful disk beside two sound ones. A fourth host, which had just returned after `accept-loss`, had no part in it.

## Fix

A host notes the age in every frame from its own cell, whether or not the sender is superseded. What an incarnation has saved stays true after it has ended.
If such frames come only after the group has gone on, or never, this is [the unwitnessed backup](unwitnessed-backup-passes-for-a-power-cut.md).

## Test

`late_frames_of_a_superseded_incarnation_show_that_its_disk_is_old`, and the seed in `a_witness_that_was_cut_off_heeds_the_late_frames_of_a_restored_host`.

## Cost

If two processes run with one id, the later one may now learn from the other's frames that its disk lacks something, and recover as a disk in doubt.
