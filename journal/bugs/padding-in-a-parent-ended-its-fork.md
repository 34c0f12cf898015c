# One seat's padding ended a fork, or kept a match from being forked

**State:** fixed. **Found by:** independent tests of a ranked season and of the limits on size.

## How it showed

One seat padded a match to just under 320 MiB, and the match that went on from it ended after 80 turns. If it had padded past 320 MiB, the match played on and could be suspended, but its fork got a 413.

## Cause

Each seat's count of input bytes was cleared at `Started`, while the recorded turns still counted towards the size. The API had a rule of its own for a log that is too long.

## Fix

The counts go on across `Started`, and recorded flags count as flags. The API refuses a log only if the room would end it at once.
No newcomer or substitute is made to leave for its forerunner's bytes, in a fork or not.

## Test

`one_seats_padding_ends_no_fork_and_is_not_held_against_its_substitute`, `a_match_that_is_played_in_several_sittings_gets_the_same_forfeits_and_size_as_in_one`.

## Cost

Format 5. In an earlier one, the fork of a match that is past 320 MiB is made, and ends at once.
