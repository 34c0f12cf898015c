# A fork expected a player who had been removed and replaced

**State:** fixed. **Found by:** a review.

## How it showed

A player gave an outcome and was dropped. It was removed and replaced in the pause at which a fork cut, and the fork expected it.

## Cause

The result listed its drop, so that the removal would not excuse it. The assignment then left no trace of the removal.

## Fix

An occupant has `removed_after_exit`, in the status and in the replay. A fork that undoes the assignment keeps both the removal and the exit.

## Test

`a_dropped_player_who_is_removed_and_replaced_in_the_last_pause_stays_gone_in_a_fork`.

## Cost

Format 3.
