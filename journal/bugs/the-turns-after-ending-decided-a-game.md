# A cheat could win in the turns after `Ending`

**State:** fixed. **Found by:** an independent tester of the clients.

## How it showed

In a game that moves by itself, a cheat ended a duel with a false outcome, and kept its final hash back. Its rival could send nothing for the next 20 turns, lost in them, and truthfully
said so. The result was `agreed`, for the cheat. A quitter won in the same way, by connecting again after its drop.

## Cause

Turns without inputs follow `Ending` until the final hashes are in, so one seat chooses between one and twenty of them. Both `agreement` and `adjudicate` counted what happened there.
The exhaustive test's game stood still without inputs.

## Fix

An outcome confirms a result only if it was given before `Ending`, since a game may also take that event for its final whistle. Both SDKs' `adjudicate` count a game as decided only up to the turn that holds `Ending`. A seat that
truthfully reports a later decision is not dishonest.

## Test

`an_outcome_that_is_given_after_turns_without_inputs_confirms_nothing`, `the_turns_after_ending_decide_nothing_and_make_no_liar_of_a_seat_that_plays_them` and
`web/test/result.test.ts`. In `a_lone_cheat_never_ends_up_better_off_than_by_playing_on_honestly` the cheat now wins any game that outlasts `Ending`, and may keep its final hash back.

## Cost

A referee needs the new SDK. Some honest matches became `unconfirmed`, until [a narrower rule](late-outcomes-confirmed-nothing.md) let most late outcomes count again.
