# Backups that were restored into new directories forked a match

**State:** fixed. **Found by:** an independent tester of the runbook.

## How it showed

One host was down. The other two lost their disks, and were restored from backups by the runbook, with no reboot, but into new directories. `health` passed, and 41 turns
were sent again with other bytes. The same happened at the old path if the hosts had been stopped for a week.

## Cause

The restart marker was named after the data directory's real path, and deleted after seven days. Both date from when a marker only proved a disk current, so that losing one was safe.
It has since come to show that a disk is old, and a start without one passes for a power cut.

## Fix

A marker is named after its cluster, cell and host, and is never deleted. A data directory that is moved whole on its machine now keeps its proof. That is safe for the
same reason as a copy at the old path: the marker is locked, and once the copy has run the original no longer matches it.
A marker that a hung process still holds is read too. It can show the new disk to be old, and never proves it current.

## Test

`backups_that_are_restored_into_new_directories_are_known_to_be_old`, `a_marker_is_kept_however_long_its_host_has_been_stopped`.

## Cost

A page of memory stays for each host that has run on a machine since it booted. Two installations that share keys, a cell's number and a host's id on one machine now share a marker, unless each has
its own `RUNTIME_DIRECTORY`. One then runs without it, or takes its disk for old.
