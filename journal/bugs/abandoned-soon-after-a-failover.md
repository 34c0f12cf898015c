# A match was abandoned within 30 s of a change of leader

**State:** fixed. **Found by:** an independent review.

## How it showed

With an `abandon_after_s` of 10, both players lost their connections, and the leader was killed 4.5 s later. The match was abandoned 10 s after that.

## Cause

A new leader gave the 30 s only if some seat still counted as connected, which was meant to tell a failover from a new match.

## Fix

It gives them to every match that has started, or that anyone has connected to. No leader can tell the rest from new ones.

## Test

`a_failover_puts_abandonment_off_though_everyone_had_been_away_for_a_while`.

## Cost

A match that nobody is in ends 30 s later after a change of leader.
