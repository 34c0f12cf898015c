# A replay was called lost while the host that had it was down

**State:** fixed. **Found by:** the simulator.

## How it showed

A segment was damaged on two disks, and the third host was down for a few seconds. The match's status had `turns_lost` and its replay got a 409,
which the API calls final. Both changed when the host returned. The seeds were 41014358 and 41017788 of `--mix damage,gray`.

## Cause

A segment counted as lost once no running host could supply it.

## Fix

The status and the replay say so only once every holder has answered, or an operator has accepted the loss. Until then the replay gets a 503.
`health` names the match as before.

## Test

`a_replay_is_not_called_lost_while_a_host_that_is_down_may_have_the_segment`.

## Cost

None.
