# A quitter gets back in if its rival's own network holds her answer up

**State:** open. **Found by:** an independent tester of the fixes.

## How it showed

A seat is dropped, and comes back at once. Its rival's `Leave` takes over a second to arrive. He is in play by then, and she becomes the quitter.

## Cause

A dropped seat is kept out for a second, or longer [if a server fails](a-failed-edge-let-a-quitter-back.md). When only the path to her edge fails, the room cannot know that an answer is on its way.

## Fix

We tried a delay of 3 s, which cured this case. But a seat's inputs wait until it has joined, so an honest player who just missed the start then had no answer for 3 s.
That broke P7 (inputs are answered) in 15 of 16 runs of a load test with no server's fault, and was undone. No delay keeps both: until her answer arrives, the two tests below give the room the same events.

The quitter cannot cause the fault, and must return in that same second. A game that plays on after `Dropped` is not affected.

## Test

`a_dropped_seat_does_not_get_in_ahead_of_an_answer_that_its_rivals_own_network_holds_up` is expected to fail.
`the_input_of_a_seat_that_has_just_been_dropped_is_answered_within_two_seconds` holds the other side.

## Cost

None.
