# Each edge that is cut off from a leader holds a client for another 1.2 s

**State:** open. **Found by:** an independent review (N4).

## How it showed

A leader lost its links to three hosts, but kept its majority. A player tried those three edges in a row, and had a gap of 2.4 to 2.6 s.

## Cause

An edge counts the time for which a client may wait for a leader from when that client came, however long the edge itself has been cut off.
It says `Alive` meanwhile, so the client tries no other.

## Fix

None yet. An edge whose path to the leader has already failed for that long could refuse a newcomer at once.

## Test

`audit/known-issues/run N4` is expected to fail.

## Cost

None yet.
