# One outcome no longer saves an unconfirmed match

**State:** open. **Found by:** a review of the fix for [a hold that gave its players half a minute](a-hold-gave-its-players-half-a-minute.md).

## How it showed

One seat of four was out with an outcome. After a true power cut another stayed away, and two restarted from snapshots.
The match was cut off after ten minutes, as one with no outcome is. `a02fbb64` played on.

## Cause

Nobody confirms the log. The disks and the claims are the same after backups.

## What was tried

Letting a match with any outcome play on after the ten minutes. After backups, it then changed a turn that had been sent out.

Playing on after the ten minutes only if most of the awaited seats are back. That changed a turn too, since games that have restarted have forgotten the later turns, however many they are.

## Test

`seats_that_restart_from_snapshots_play_on_though_one_is_out_and_one_is_gone` is expected to fail. Playing on mends it, and breaks
`seats_that_restart_from_snapshots_do_not_confirm_backups_from_after_one_outcome`.

## Cost

The match has no result, and can go on only under a new id. The same holds if nobody returns, unless its outcomes have started a finish timeout.
