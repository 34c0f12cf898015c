# A dropped seat was `Joined` before its game had loaded

**State:** fixed. **Found by:** an independent tester of the clients.

## How it showed

A game crashed and its seat was dropped. The restarted game connected, and the next turn said `Joined` and `Lagging`, though it had sent neither `Ready` nor an input.

## Cause

The room kept the `Ready` of the earlier connection.

## Fix

Once the match has started, each new connection of a seat that is not in play forgets it. Our first fix forgot it only at a drop, and two more testers found the other cases.
Clients send it again on each connection.

## Test

`a_dropped_seat_joins_only_once_its_new_connection_is_ready`, `a_seat_that_missed_the_start_joins_only_once_its_new_connection_is_ready`,
`a_seat_that_crashes_again_before_it_has_joined_must_be_ready_again`. The players in the exhaustive test of endings now send `Ready` again when they reconnect, as the protocol requires.

## Cost

None.
