# A host that returns after its loss was accepted can commit a second log in one era

**State:** open. **Found by:** an independent review (two seeds).

## How it showed

In seeds 88103634 and 88104087 of `--mix restarts,forget,losses`, one era had two committed logs. Other disks had been damaged or restored, and in both an operator had accepted the loss of those turns.

## Cause

In the first, the other hosts' new era came out lower than the returning host's old one, and that host went on from the intact part of its log with no order. We have not found why.
In the second, it returned before the others had elected a leader, and took up its own longer log in their new era.

## Fix

Not tried yet.

## Test

`a_damaged_host_that_returns_after_its_loss_does_not_go_on_in_its_old_era` and `a_host_that_returns_after_its_loss_does_not_share_an_era_with_another_log` are expected to fail.

## Cost

None.
