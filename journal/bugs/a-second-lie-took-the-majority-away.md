# One seat of three could make the others give up a true snapshot, by lying twice

**State:** fixed. **Found by:** an independent review (by reading).

## How it showed

A seat reported two false hashes for one turn. The flag showed four hashes, of which only two were true. Honest players were told that they were out of sync, and if the turn was a snapshot's,
every client that had come from it started again.

## Cause

Clients look for a majority among a flag's hashes, and a flag showed one seat's second hash whenever there was one.

## Fix

A flag leaves out the second hash of a seat whose first is outvoted already. That mends clients that have shipped, and the lie still shows. The SDKs also [count each seat once](a-second-hash-cost-the-honest-their-majority.md).
A backer that takes its word back still has a snapshot withdrawn if too few backers are left, as P15 (only attested snapshots) requires.

## Test

`a_liar_does_not_take_the_others_majority_away_by_lying_twice`.

## Cost

None.
