# A host that returns after its accepted loss serves another version of a replay

**State:** open. **Found by:** an independent tester of the runbook, by reading.

## How it showed

Hosts 1 and 2 archived a match while host 3 was down, and were then both accepted as lost. The match went on from host 3's old log, and was archived again. Host 1 returned whole,
and served its own replay, and the others theirs. The same goes for the match's status.

## Cause

A host reads its own folder first. Folders are compared by the names of their objects, and an undamaged object is never replaced.

## Fix

None yet. The returning host would have to compare the contents of all its objects before it serves any, and delete what differs. Nothing else in the archive deletes a sound object before
its time, and we did not add that in haste. Wipe a host before it returns, unless you need what only it has.

## Test

`a_host_that_returns_from_its_accepted_loss_serves_the_same_replay_as_the_others` is expected to fail.

## Cost

None.
