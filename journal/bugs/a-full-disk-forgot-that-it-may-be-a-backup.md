# A host on a full disk could forget that its folder may be a backup

**State:** fixed. **Found by:** an independent tester of the archive, by reading.

## How it showed

A host that starts on a disk which may be a backup saves that doubt in its record of the archive. If there was no room, and it restarted before there was, the restart marker proved
the disk current. The feed could then give an empty page beside a silent host that had the only copy of a result.

## Cause

The failure to save was ignored, since a host must start on a full disk too.

## Fix

The host then gives the record a second name, `archive-unproven` or `archive-old`, which takes no room. A start that finds one is in doubt. It is removed once the record has been saved.

## Test

`a_doubt_that_cannot_be_saved_in_the_record_outlasts_a_restart`.

## Cost

After a reboot, a host does not start if its data directory takes neither a link nor an empty file.
