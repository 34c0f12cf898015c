# Two quick liars outvoted an honest seat

**State:** fixed. **Found by:** a review, and shown by an independent test of the known issues.

## How it showed

Two seats of eight gave a false hash, and five honest ones reported 2 s late. The first flag had the one prompt honest seat in its minority, so that seat began to reload, and forks sent it no snapshot.

## Cause

The room and both SDKs counted a majority of those who had reported. So did the flag of a withdrawn snapshot, which leaves out revoked backers.

## Fix

The seats in play whose reports have not reached the turn count too. The flag comes as soon as before, but names no minority. A second one follows once those seats have reported, passed the turn or gone.
The SDKs wait for it. A tie among the first reporters still gives `OutOfSync`, with no reload.

## Test

`two_quick_liars_outvote_nobody`, `a_seat_is_outvoted_once_those_that_could_have_backed_it_no_longer_will`, `reissues_do_not_let_two_liars_outvote_a_snapshots_last_backer` and `a_majority_of_those_who_have_reported_so_far_puts_no_game_out_of_sync`.

## Cost

Where a silent seat holds the balance, the reload waits until it speaks or is dropped.
