# Forged bytes under a true hash made their loader forfeit

**State:** fixed. **Found by:** an independent test of rulings.

## How it showed

Two seats vouched for a false state that had the true hash. A newcomer loaded it, and `adjudicate` called the newcomer dishonest and the two honest.

## Cause

The remarks had only a snapshot's hash. A seat that had merely reported that hash also counted as having vouched, so the snapshot could be missing from them.

## Fix

The room keeps each winner's digest and vouchers, and a replay has them. Both SDKs compare the digest with that of the referee's own `save`.

## Test

`false_bytes_under_a_true_hash_are_blamed_on_those_who_vouched_for_them`, its twin in TypeScript, and `a_referee_is_shown_the_bytes_that_a_seat_has_not_vouched_for_though_it_gave_their_hash`.

## Cost

Format 3, and about 100 bytes for each old win. A referee's `save` must write what the players' does. A replay's result may now take 1 MiB.
