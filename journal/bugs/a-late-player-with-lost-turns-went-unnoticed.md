# A late player with lost turns went unnoticed

**State:** fixed. **Found by:** a review of the known issues.

## How it showed

A match played on from unnoticed backups. A player who then came with the lost turns was seated, and waited in silence until the match had caught up with it.
Its chain broke only then, and no server knew. A client that sent no `Link` also confirmed turns that were in doubt.

## Cause

Claims were looked at only during a hold, and a missing link passed for a matching one.

## Fix

In a match that has been held, the leader compares each claim with its last turns, and an edge checks an older link against the first turn that it sends.
Such a player gets `Bye` `Ended`, which every SDK reports as a broken chain, and the status names its seat in `other_history`. The match is not cut off, or any loser could void it.
A claim of a turn in doubt confirms nothing without its link.

A match still plays on once every seat is back, even if none has a link. After a true power cut players usually have a turn in doubt, so refusing would cut most such matches off.

## Test

`a_seat_that_comes_with_lost_turns_after_the_hold_is_sent_away_and_named_in_the_status`, `a_player_whose_link_leads_to_no_old_turn_is_reported_and_sent_away` and
`a_seat_confirms_a_turn_that_is_in_doubt_only_with_its_link`.

## Cost

Format 3. A match whose clients send no links is usually cut off after a power cut if one of them stays away for ten minutes.
