# A deposed leader passed on the signals of a revoked pass

**State:** fixed. **Found by:** an independent test of the seats.

## How it showed

A leader was frozen, and its successor reissued a seat. When the old leader woke, it passed signals to and from the old pass until it learnt that it was deposed.

## Cause

A leader sent each signal at once, on its own word.

## Fix

A signal is sent once an entry that was proposed after it is saved, as a `Welcome` is. That is usually the group's next turns. After 50 ms it gets an entry of its own, which it shares with all that wait.

## Test

`a_deposed_leader_passes_on_no_signal_of_a_revoked_pass` and `a_signal_does_not_wait_for_a_turn`. The simulator no longer excuses a signal for a second after a revocation.

## Cost

A signal takes up to 50 ms and one commit longer, and waits while its group can save nothing. A group whose players signal all the time has up to 20 more entries a second.
