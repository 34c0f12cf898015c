# A late report never broke a tie

**State:** fixed. **Found by:** the simulator's seed 729568 of `plain,desyncs`.

## How it showed

One game of three went wrong while another was reconnecting. It never reloaded, and played the rest of the match out of sync.

## Cause

The flag waited 12 turns, and then listed one hash against one. With no majority, both seats were its suspects. A turn was flagged again only for a new suspect,
so the third report raised nothing. Nor did later turns, which were in the same run of disagreement.

## Fix

A turn is also flagged again the first time that a suspect is cleared. That adds at most one flag to a turn.

## Test

`a_late_report_that_breaks_a_tie_is_flagged_once`, which failed first.
