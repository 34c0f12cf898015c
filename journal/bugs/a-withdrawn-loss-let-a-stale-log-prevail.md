# A loss that had been withdrawn let a stale log prevail

**State:** fixed. **Found by:** an independent tester of recovery.

## How it showed

A side's hosts were accepted as lost during an outage, came back and played on. Later two stale hosts started first, and a dead spare's loss was accepted there.
About 275 turns were replaced, and no operator was asked. Our own [fix for the later order](an-order-that-began-no-era-gave-way.md) had made that possible.

## Cause

A log gave way if its host had been accepted as lost since that log's last order, even if the loss had long been withdrawn.

## Fix

A loss counts only if the other log has committed it. Otherwise the logs are rivals, and an operator chooses.
We first dated each withdrawal in the register, which left holes. [A later fix](a-side-gave-way-to-an-order-that-did-not-cover-it.md) replaced that.

## Test

`a_stale_log_does_not_prevail_by_a_loss_that_was_withdrawn_before_its_order`, `a_loss_that_was_overridden_with_no_date_does_not_count`.

## Cost

None of its own.
