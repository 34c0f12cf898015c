# A seat that had spent its flags was never flagged again

**State:** fixed, since [flags are no longer withheld](flags-were-withheld.md). **Found by:** a review.

## How it showed

Once liars had made 32 MiB of flags, a game's seventeenth divergence raised none, however much later it came. That game never reloaded.

## Cause

[The limit on flags](flags-filled-a-large-match.md) lasted as long as the leader.

## Fix

A seat has its 16 flags again once it has been no suspect for a minute.

One that diverges more often still goes unflagged. A flag lists every seat's hash, so one liar of 250 seats at 60 turns a second would otherwise fill its match in about 80 minutes, and so end it.
A shorter flag would slow that down, but released clients count the listed hashes to learn whether they are outvoted. We did not build it.

## Test

`a_seat_that_has_spent_its_flags_is_flagged_again_after_a_minute_in_step`. `a_seat_that_diverges_all_the_time_is_flagged_each_time` is expected to fail.

## Cost

Each liar can add up to 37 KB of flags a minute to a match of 250 seats.
