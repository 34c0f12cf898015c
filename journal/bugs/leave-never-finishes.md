# `leave` never finished for a seat that had already left

**State:** fixed. **Found by:** an independent review (C4).

## How it showed

In both SDKs, a game that joined with such a seat's pass was still waiting 20 s after `leave`, and `send` took its inputs. `leave` also
waited out a pause, or the wait for the start.

## Cause

The session ended only on a `Left` that came after `leave` was called. The room never repeats it, and needs a turn to put it in.

## Fix

The SDKs remember their seat's `Left`, and then refuse inputs and outcomes. They also refuse a first outcome after `leave`, which used to be taken and lost.
Where no turn can show it, the new, optional `WantDeparture` is
answered by `Departure`, once the room has saved that the seat is given up. It names a turn after all of the seat's inputs, and the session
ends when it has the turns before that, so no saved input is called lost. The SDKs ask when they leave, and when they come from a snapshot.

A seat whose inputs are waiting in a pause still waits with them, since its `Leave` must not overtake them.

## Test

`each_connection_of_a_seat_that_is_given_up_is_told_so_even_in_a_pause`, `a_departure_is_told_once_and_only_to_a_player_that_asks`,
`an_edge_hears_of_a_departure_in_a_pause_only_once_it_is_saved`,
`a_seat_that_has_left_before_watches_and_then_leaves_at_once`, `a_player_whose_snapshot_has_skipped_its_left_is_told`,
`leaving_ends_with_no_left_once_the_turns_before_its_departure_have_come`, and their twins in `client.test.ts`.

## Cost

The client protocol has two more optional messages, and a host's receipt to an edge has one more byte.
