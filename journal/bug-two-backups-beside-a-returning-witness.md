# A replica goes on without a saved entry, after two backups beside a witness that has just returned

**State:** open. **Found by:** the simulator (seed 970022095).

## How it showed

In `--mix restarts,forget,losses`, one host was cut off. Within 120 ms the other two were put on backups, and one of them rebooted. The other then took up a log that
lacked entries which it had acknowledged, with no order. It has not been shown on real processes.

## Cause

Not fully traced. It looks like [the unwitnessed backup](bug-unwitnessed-backup-passes-for-a-power-cut.md), but the check does not excuse it. A fourth host, which had been
accepted as lost, had returned 50 ms before the first backup. It may have been the only witness, and not have been waited for.

## Fix

Not tried yet.

## Test

`two_backups_wait_for_a_witness_that_has_just_returned_from_its_loss` is expected to fail.

## Cost

None.
