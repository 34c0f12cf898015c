# A standby of version 1 was sent a turn that needed version 2

**State:** fixed. **Found by:** an independent test of the edge.

## How it showed

An older client was fetching turns on its standby when the backend sent its first input. The standby brought that turn, which the client cannot read.

## Cause

The edge kept no version for a standby.

## Fix

It does now, and the turns of an older standby stop before one that it cannot read. The first connection gets `BadVersion`, as before. The standby does not, because the SDKs of
`a02fbb64` name version 2 only with a `Hello`, and would lose their standbys in the middle of a failover. Today's name it on both connections.

## Test

`an_older_standby_gets_no_turn_that_it_cannot_read`.

## Cost

One more `Ping` for each standby. An SDK of `a02fbb64` with a ticket of version 1 cannot hedge a turn that holds an announcement.
