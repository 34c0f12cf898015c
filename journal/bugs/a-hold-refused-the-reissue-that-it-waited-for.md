# A hold refused the retry of a reissue, and waited for its substitute

**State:** fixed. **Found by:** the simulator, in seed 300213 of `--snapshots --late-votes`.

## How it showed

A reissue was saved, and the power failed before it was answered. The old pass was dead, and the substitute had none. The other player had restarted
its game, and so confirmed nothing. The match stayed held, to be cut off after ten minutes.

## Cause

A held room refused every order, even a copy of one that it had carried out.

## Fix

It answers a copy of a seat's last reissue with its status, which changes nothing. A retry that lacks the key or `pass_generation` is another order,
and still gets a 503.

## Test

`a_held_room_answers_the_retry_of_a_reissue_that_it_has_saved`.

## Cost

None.
