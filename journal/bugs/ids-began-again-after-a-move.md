# After the archive had moved, two nodes got the same id

**Found by:** an independent test of how a cell heals.

## How it showed

A gateway that joined after a move got the id of one that was stopped, and the stopped one exited at its next start.

## Cause

The claims on ids stay behind in the old store, so the sequence began again, and left out only present members.

## Fix

The sequence's first round in a store also leaves out every former member that the cell remembers.

## Test

`a_new_store_gives_a_former_members_id_only_when_no_other_is_left`.
