# An earlier undo outranks an accepted loss

**State:** open, as `undo-outranks-a-later-loss`. **Found by:** the simulator's seed 10003739 of `plain,gentle,commands`.

## How it showed

One host saved a `give-up --undo` just before a power cut. Another came back alone, and accepted the loss of the same host. Once all were back, that host was in service.

## Cause

`accept-loss` needs no majority, so both orders got the same version. A tie never ends in a loss.

## Fix

None was built. The disks are the same if the undo was the later order, beyond a partition. A loss that won the tie would then let groups go on without a host that the operator has taken back.
To require a majority would refuse `accept-loss` just when most hosts are gone.

## Test

`a_loss_that_a_lone_host_accepts_outranks_an_earlier_undo_that_it_has_missed`, which is expected to fail. It first passes without the trigger.
