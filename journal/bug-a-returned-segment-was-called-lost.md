# Turns are called lost for 10 s after a disk that has them has returned

**State:** open. **Found by:** the simulator, as seed 1070047218 of `--mix churn,forget`.

## How it showed

Every copy of a segment was damaged or missing, and each host had said so. One then restarted on a backup that had it. For six more seconds its leader told joiners that those turns were lost. The seed fails at 6a5aa35d too.

## Cause

A holder's word that it lacks a segment stands until the next round of asking, 10 s later, though it has restarted meanwhile.

## Fix

None yet.

## Test

`no_turn_is_called_lost_once_a_disk_that_has_it_is_back` plays the seed, and is expected to fail.

## Cost

None.
