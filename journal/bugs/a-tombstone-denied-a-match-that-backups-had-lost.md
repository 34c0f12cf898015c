# A tombstone denied a match that backups had lost

**State:** fixed in format 3. **Found by:** a review of [the fix for live groups](a-match-after-backups-was-denied-without-proof.md).

## How it showed

A match that was created after unnoticed backups got a 404 once its group had been disbanded, and its players `NoSuchMatch`.

## Cause

A tombstone was only the group's id.

## Fix

If the group has had a hold, its tombstone goes in the cell's register, with the times of which its log was whole. Every host then answers callers and edges as the leader did.
To keep the group for ever would be simpler, but an empty group is promised to go.

## Test

`a_match_that_was_created_after_the_backups_is_not_denied_once_its_group_is_disbanded`.

## Cost

Each such tombstone adds about 30 bytes to the register, for good. An expired id from the two hours before a hold never gets a 404.
