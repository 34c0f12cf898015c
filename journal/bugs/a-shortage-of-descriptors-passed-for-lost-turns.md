# Hosts that were out of descriptors declared intact turns lost

**State:** fixed. **Found by:** the check of the promises.

## How it showed

All three hosts of a group could open no file for some seconds. Statuses then said `turns_lost`, a replay got a final 409, and `health` asked for `accept-damage`.
That healed within 10 s, but an operator who obeyed lost the replay from three sound disks.

## Cause

A reader gave up after 200 ms of any I/O error. Its host then took its own file for damaged, and told its peers that it had none.

## Fix

A reader waits out a shortage of descriptors or memory. After 10 s its host counts as sick, as it does for a disk that hangs.

## Test

`a_shortage_of_descriptors_or_memory_is_not_taken_for_a_lost_segment`.

## Cost

Reads of old turns wait for as long as the shortage lasts.
