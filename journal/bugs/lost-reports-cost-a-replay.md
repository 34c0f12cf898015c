# Damage to hash reports alone cost a replay, and ended late flags

**State:** fixed. **Found by:** an independent review (K7).

## How it showed

With one byte of a segment's reports damaged on all three disks, the replay answered 409 although every disk had every
turn. After one late report about that segment, no late report of the match was flagged again.

## Cause

Reading a block's turns also unpacked its reports. A failed scan of reports marked the room's turns as unreadable. Every
later scan began at the first turn that had not been compared, and so failed on the same segment.

## Fix

Turns are read without their reports, and a failed scan says nothing about turns. A scan still tries a segment that is
whole on no running host, since this room's part may be sound, but goes on without it if it cannot be read.

## Test

`damage_to_hash_reports_costs_no_turn`,
`reports_that_are_on_no_disk_cost_neither_the_replay_nor_the_flags_of_other_turns`.

## Cost

A scan that a leader delegates has one more field.
