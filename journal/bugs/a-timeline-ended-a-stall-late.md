# A timeline ended a stall late

**State:** open, as `stall-ends-late`, with no test. **Found by:** the simulator's seed 9042737, at f3cbd676.

## How it showed

A true stall was shown as 7 ms longer than it was, just after a change of replicas.

## Cause

A client had two turns before their leader published them, apparently from a follower. Why the leader was later is not known.

## Test

Sixty-four stories compared each stall's end with its turn's first arrival, relayed or not. They mixed slow disks, a leader's stalled segments, and the replacement of a follower or the leader. None showed a difference.
