# A log that took over 8 s to copy was never copied

**State:** fixed. **Found by:** an independent review (R7).

## How it showed

Beside a dead host, a restarted follower on a slow link was sent ten whole copies of its log and threw each away. Its
group had no turn in 120 s.

## Cause

A timeout began a new survey with a new nonce, so the copy was dropped when it came. Gathering the pieces of a damaged
log, and catching up from behind, had the same limit.

## Fix

A copy is taken whenever it comes, if it reaches as far as a complete survey asked. Pieces that miss one gathering serve
the next.

## Test

`a_log_that_is_slow_to_copy_is_taken_when_it_comes_even_if_its_group_plays_on`,
`pieces_that_are_slow_to_gather_are_put_together_when_they_come` and
`a_replica_that_fell_behind_takes_a_copy_that_it_asked_for_on_an_earlier_occasion`.

## Cost

None.
