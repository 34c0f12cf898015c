# One cheat of three made both honest games `OutOfSync`

**State:** fixed. **Found by:** an independent tester of the clients.

## How it showed

One seat of three reported two false hashes for a turn. The flag named it alone, but both SDKs told the two honest games that they were out of sync.

## Cause

The flag lists such a seat twice, and the SDKs counted entries, so two of three became two of four.

## Fix

They count seats, and a seat with two hashes backs neither. A player keeps a snapshot that its own seat backs if the only dissent is a rival's second hash.
For clients that count hashes, the room also [leaves out an outvoted seat's second one](a-second-lie-took-the-majority-away.md).

## Test

`a_seat_that_gave_two_hashes_counts_once_and_backs_neither`, and the same in `web/test/client.test.ts`.

## Cost

In a duel, a seat that changes its word now makes both games `OutOfSync`, as any other false hash does.
