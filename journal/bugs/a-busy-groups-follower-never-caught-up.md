# A follower of a busy group never caught up

**State:** fixed. **Found by:** an independent test of replication.

## How it showed

After a freeze of 2 s, a group that saved over 2 MiB a second ran on two current copies for good.

## Cause

A follower that is behind was sent 2 MiB a second, whatever its groups made. And it counted as behind from 16 entries, which a busy group makes in one round trip.

## Fix

The rate and the window grow to twice what the groups in which the peer is behind make, once that has lasted half a second. A follower keeps up if it lacks no more than a quarter of a second's entries. Ordinary groups reach neither limit.

## Test

`a_distant_follower_of_a_busy_group_catches_up_and_then_keeps_up`.

## Cost

A returning host of very busy groups is sent more at once.
