# A fork sent forged bytes to the seat that had disputed them

**State:** fixed. **Found by:** an independent test of the rules of a match.

## How it showed

Two seats vouched for forged bytes under the true hash, and the third for the true bytes. A fork sent the third the forgery.

## Cause

Dissent was judged by the hash alone. It also went by seat, so an honest newcomer inherited it.

## Fix

A seat that made another claim dissents, and an old win remembers that. A newcomer's snapshots are its own until it is outvoted itself.

## Test

`a_fork_sends_no_bytes_to_the_seat_that_vouched_for_others_with_the_same_hash` and `a_fork_sends_a_newcomer_its_snapshot_though_its_forerunner_was_outvoted`.

## Cost

Old wins and newcomers need format 3.
