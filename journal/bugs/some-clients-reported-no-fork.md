# After an accepted loss, some clients that had seen the lost turns reported no fork

**State:** fixed. **Found by:** an independent review (C11).

## How it showed

A client that had come from a snapshot started again, and played the other history. If the match was ended short of a client's turn,
that looked like an ordinary end.

## Cause

Both SDKs blamed the snapshot for any break in the chain, and took `Bye Ended` for the end without having had the last turn.

## Fix

A snapshot is blamed only for a break directly after it. `Bye Ended` without an `Ended` turn fails the client with a broken chain.

## Test

`a_split_is_not_blamed_on_a_snapshot_that_later_turns_have_followed`, `a_match_that_has_ended_short_of_the_clients_turn_is_a_split`,
and the same in `web/test/client.test.ts`.

## Cost

None.
