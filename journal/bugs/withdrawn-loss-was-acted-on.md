# A withdrawn `accept-loss` was acted on again

**State:** fixed. **Found by:** an independent review (R2).

## How it showed

A host that had been accepted as lost returned and saved turns with one peer, while the other was down. That peer was
wiped, the other came back, and 47 turns changed.

## Cause

Only hosts that heard the returning one withdrew the loss, and a proven host needs only one peer to count again.

## Fix

Accepting a loss supersedes the host's incarnation. It then counts only once every voter has heard it.

## Test

`a_host_that_missed_the_withdrawal_of_a_loss_does_not_act_on_that_loss`, and the model's `withdrawn-loss`.

## Cost

A host that returns after its loss was accepted needs both other replicas, as after a reboot.
