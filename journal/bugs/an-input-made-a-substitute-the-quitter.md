# One input of a lagging player made its substitute the quitter

**State:** fixed. **Found by:** an independent test of the SDKs.

## How it showed

A player lagged, sent one more input and crashed. Its seat was reissued 6 s later, and dropped while the substitute loaded. The referee had the substitute forfeit.

## Cause

An input erased the note that the seat lags, and no event put it back.

## Fix

In both SDKs an input moves that note on. The substitute has its time to come unless it has sent an input itself. The forerunner forfeits only if it sent none in the 3 s before the reissue.

## Test

The SDKs' rule and its tests have since [been replaced](lagging-decided-who-forfeits.md).

## Cost

None.
