# A substitute who was named before its seat was dropped had no time to come

**State:** fixed. **Found by:** a review of the rulings on substitutes.

## How it showed

A player lost its connection, and an official named a substitute while the seat was only `Lagging`. The seat was dropped while the substitute was loading, and the rival left. `adjudicate` called the substitute a quitter, though its `start_timeout_s` had not passed.

## Cause

The ruling took a seat for empty only from its `Dropped`.

## Fix

In both SDKs, a seat that lagged until its drop counts as empty from when it began to lag, unless it has sent an input since. So the substitute has its time, and the forerunner forfeits. A first version blamed nobody, and a review showed that a quitter then escaped.

## Test

The SDKs' rule and its tests have since [been replaced](lagging-decided-who-forfeits.md).

## Cost

None.
