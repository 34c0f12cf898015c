# A create that a host's death interrupted got 503s for as long as that host was down

**State:** fixed. **Found by:** an independent tester of the core.

## How it showed

One of three hosts was killed amid 48 keyed creates, in groups that were over two hours old. Three to seven of them got a 503 at every retry until it was back, though new keys got a 201.

## Cause

[An earlier fix](a-late-retry-created-a-match-again.md) had an old group ask the archive about every id that its present leader had not just given out. An archive in folders cannot
say no while a host is down. No test ran for two hours before its faults began.

## Fix

An id now ends in three bytes of a digest of its group's era and hour of age. A leader that finds the mark of this hour or the last, in this era, knows that it has forgotten no such match.
An id that the group knows already is drawn again.

## Test

`a_create_that_a_death_interrupts_needs_no_archive_however_old_its_group_is`.

## Cost

An id has 40 random bits within its group and hour, where it had 64 within its group. One old id in eight million passes for a recent one, and is then not looked for in the archive.
