# The check of the promises misjudged exits on a failing disk

**State:** fixed. **Found by:** the check of the promises.

## How it showed

In `mixed`, a host got SIGTERM while its disk hung, and exited with status 2. The check called that a breach of Q2, which says 0. It also excused every refusal to start
that spoke of an I/O error, whether or not that host's disk had given one.

## Cause

No document at 523b1cd named an exit status for SIGTERM. The list inferred it, before the check could make a disk hang. At that commit such a host
[never exited](a-hung-disk-kept-a-host-from-exiting.md), which broke Q2's other half.

Status 2 is right. The host could not finish its writes, and status 0 would tell an operator's script that the disk is fit to be copied. Nothing confirmed is lost, since a host may be killed at any moment.

## Fix

The server is unchanged, and the guarantees now say what the runbook did. The check allows that exit only with those words, after 10 s, and only if a hang that it injected in that host's
data disk lasted into the stop's final second. It allows a refusal to start only if it injected errors of reading or syncing there during that process's life.

## Test

`audit/promises/run doctor` adds such exits beside a fault of another host, another time and another kind, and each must be caught.
`a_host_whose_data_disk_hangs_can_be_stopped_and_comes_back` holds the server's side.

## Cost

Q2 has one exception more than its wording, and its other exception is narrower.
