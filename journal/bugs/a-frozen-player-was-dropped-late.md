# A frozen player was dropped 16 s late

**State:** fixed. **Found by:** an independent review.

## How it showed

A game was frozen for 40 s in a match with `drop_after_s` at 30, and was not dropped.

## Cause

The room began to count only when the edge had given the connection up, on any transport.

## Fix

The edge says for how long the player had been silent, and the room counts from then. With a short `drop_after_s` the edge gives up sooner, but not before 8 s, since an idle player pings only every 5 s.

## Test

`the_leader_is_told_since_when_a_frozen_player_has_been_silent`, `a_seat_is_away_from_when_it_was_last_heard_but_not_from_before_it_came`.
