# The clients of one process trapped once their states came to 4 GiB

**State:** fixed. **Found by:** an independent test of the SDKs.

## How it showed

96 seats with states of 16 MiB threw `RuntimeError: unreachable` at their third snapshot. Clients that had finished kept their states until a garbage collection.

## Cause

All clients of a thread share one WebAssembly memory, and each kept up to 256 MiB of states in it. The collector cannot see what a small object holds there.

## Fix

Saved states stay in JavaScript arrays, and are copied in only to be hashed or packed, which costs one more copy of each. In every SDK, a session that has ended
or been closed frees its states, transfers and waiting turns. One that has failed keeps them, since `renew` may make it go on.

An instance for each client was not chosen: each reserves gigabytes of address space, and never gives back its largest use.
So snapshots in transfer, and turns that wait to be played, still share the 4 GiB.

## Test

`web/test/sizes.test.ts`, and `a_session_that_has_ended_or_been_closed_keeps_no_state_and_no_turn`.
