# Machine images from before an upgrade passed for a power cut

**State:** fixed. **Found by:** an independent test of the operator's tools.

## How it showed

A cell of 0.3 was backed up, upgraded, and played on. Its machines then went back to those images, old program and all, beside the intact store. The match played on from turn 41 with other bytes, though players had 183 turns.

## Cause

The high-water mark was tagged with the cell's format, although its layout had not changed. 0.3 took a mark of format 4 for a missing one, and replaced it.
The present build did the same with any mark that it could not decode, whenever its disk had no due age yet.

## Fix

The mark is always written in format 3. A mark that is there and cannot be decoded as the host's own, for damage or a later format, is overdue. It is not replaced while a replica depends on it.

Halting on a later format was the other option. Overdue stops the same groups, and already has its message and its two remedies.

## Test

`a_cell_of_the_newest_format_writes_records_that_a_build_of_format_3_reads` and `a_record_that_cannot_be_read_lets_no_backup_pass_and_is_not_replaced`.
`a_record_that_is_missing_stale_damaged_or_anothers_accuses_no_disk` had demanded that matches resume by themselves beside damaged marks, which is the bug. It now expects them to resume after `accept-archive`.

## Cost

A power cut beside two damaged marks of one group now needs `accept-archive` in a cell's first two minutes too, as it always did later. No request and no format. A mark that 0.4 has written stays unreadable to 0.3 until this build replaces it.
