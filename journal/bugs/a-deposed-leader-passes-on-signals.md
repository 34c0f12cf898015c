# A deposed leader passes on a revoked pass's signals

**State:** open. **Found by:** a review.

## How it showed

A leader is frozen, and its successor reissues a seat. The old leader wakes, and passes on a signal of the old pass to the players who are still with it.

## Cause

A signal is not saved, so nothing makes its leader show that it still leads.

## Fix

None was built. To hold each signal until a later entry is saved, as a welcome is held, would be sound. But every signal would wait for a sync,
and any player could make its group write ten more entries a second. A round of heartbeats would need no sync, and the consensus layer has no such call yet.

## Test

`a_deposed_leader_passes_on_no_signal_of_a_revoked_pass` is expected to fail.
