# In a match that went on from a replay, a substitute inherited `Ready`

**State:** fixed. **Found by:** an independent review.

## How it showed

Seat 1 was ready, and was reissued while the match still waited. The substitute never came, yet the match started with it, and `end_on_no_show` did not end it.

## Cause

A reissue took `Ready` away only from a seat that was not in play. Until such a match starts, the seats in play are those of the recorded turns.

## Fix

Before the start a reissue always takes it away.

## Test

`a_substitute_is_not_ready_because_the_player_before_it_was`.

## Cost

None.
