# Flags were withheld, or late in a large match

**State:** fixed. **Found by:** a review.

## How it showed

After 32 MiB of flags, a seat that kept diverging was flagged only 16 more times. And of 1,000 lies that one seat of 250 sent at once, 741 were flagged within 40 turns.

## Cause

A flag listed every seat's hash, so a turn held as few as 19, and [liars could fill a match](flags-filled-a-large-match.md).

## Fix

No flag is withheld. In both cases a flag lists only the seats that it newly outvotes, and two more than that of the majority, so a client that counts the hashes finds the same majority.
A flag with no majority among the reporters still lists them all.

## Test

`a_seat_that_diverges_all_the_time_is_flagged_each_time`, `a_burst_of_lies_is_flagged_within_40_turns_in_the_largest_match` and `the_flags_of_two_dozen_liars_become_short_and_hide_no_other_seats`.

## Cost

Each lie adds up to 90 bytes. By that figure, a seat that lies in every turn at 60 a second fills a match in 15 hours, and two dozen in 40 minutes.
