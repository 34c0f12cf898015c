# Each new leader made an input that named a far turn wait for another second

**State:** open. **Found by:** the audit of the promises, as the known issue `far-input-waits-twice`.

## How it showed

An input whose `not_before` was over a second ahead waited for 2 to 3 s if its match got a new leader meanwhile, which broke P7 (inputs are answered).

## Cause

Only the leader limited the wait to a second. The edge kept the turn that the client had named, and sent that to each new leader.

## A fix that was taken out

The edge limited the turn that it keeps to a second beyond its own newest turn, once, when the input arrived. But that turn can be out of date. An independent test
held a gateway's turns up for 0.3 s, had a player aim 0.9 s ahead of its standby's turns, and killed the leader. The input landed three turns early, which is worse than late.

The limit would have to allow for the time since the edge's newest turn, or come from the leader that first took the input.
