# A refused `give-up --undo` took back an accepted loss

**State:** fixed. **Found by:** the simulator's check of commands, in seed 857 of `plain,gentle,commands`.

## How it showed

`accept-loss` succeeded at a host that was cut off. `give-up --undo` was then refused at the others with "nothing changed". Once the cut healed, the lost host was in service everywhere.

## Cause

An order that finds nothing to do still takes the next version, so that an earlier one which is on its way cannot follow it. That also outranks a loss which a lone host has accepted meanwhile.

## Fix

Such an undo says that it is in doubt, and names the hosts that did not answer. We kept its effect: the lone host's disk is the same if its `accept-loss` was in doubt, and a loss must not be accepted after the operator has taken it back.

A `give-up` of the same host beyond the cut likewise leaves it given up and not lost. The check does not tell that from a loss that was withdrawn because its host was heard.

## Test

`a_refused_take_back_does_not_undo_a_loss_that_was_accepted_beyond_a_cut`, which failed first.

## Cost

While some other host is silent, an undo that has nothing to undo gets a 503 in place of a 409.
