# A deleted lock file let a second process into a data directory

**State:** fixed. **Found by:** reading, after a tester saw that nothing noticed the deletion.

## How it showed

Once `lock` had been deleted under a running host, the directory could be opened again. Two processes could then have written to one log.

## Cause

The lock was on a file, and the second process made a new one.

## Fix

The directory itself is locked, and there is no such file.

The other small files can do no such harm. Without `format`, the next start is refused with an error and changes nothing. Without `identity`, the next start writes it again
from its flags, as it does if the file is damaged, so a wrong `--id` at that one start is not refused.

## Test

`a_directory_stays_locked_whatever_files_are_deleted_from_it`.

## Cost

None.
