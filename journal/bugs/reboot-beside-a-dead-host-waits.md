# After a reboot beside a dead host, a returned majority does not resume

**State:** open. **Found by:** an independent review (A6).

## How it showed

One host of five was dead, and another came back from a reboot with its disk. The match that both held stood still until `accept-loss`.

## Cause

A reboot clears the restart marker, so the replica must hear every voter.

## Fix

None yet. With three hosts there can be none that keeps P19 (stale nodes wait). The survivor would see just the same if the other two had
gone on without it, and one had then been restored. In a larger cell, a majority of hosts could record that the dead one is out. That is a new rule of consensus.
After `accept-loss` the groups also wait for the archive. If a host has just been added, that lasts until its folder is filled: 6 to 7 s in a test, and 24 s on an overloaded machine.

## Test

`audit/known-issues/run A6` is expected to fail.

## Cost

None yet.
