# Two histories of a match were ranked by clocks

**State:** fixed. **Found by:** independent reviews of recovery.

## How it showed

After two parts of a cell had each had the other accepted as lost, a fast or a slow clock chose whose turns were given up. An era that every host
had forgotten was drawn again one time in 256, and two replicas then kept different turns.

## Cause

A match went on under its old id after a loss, so it could have two histories.

## Fix

It no longer goes on. [Its group is sealed](../seal.md), and eras are gone.

## Test

`two_sides_that_each_take_the_other_for_lost_make_no_second_history`, `a_disk_from_a_seal_that_every_other_host_forgot_changes_no_turn`,
`a_group_that_is_sealed_while_it_plays_elsewhere_keeps_every_turn`.
