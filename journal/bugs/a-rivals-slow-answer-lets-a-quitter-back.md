# A quitter gets back in if its rival's own network holds her answer up

**State:** fixed for clients that date a `Leave`. **Found by:** an independent tester of the fixes.

## How it showed

A seat is dropped, and comes back at once. Its rival's `Leave` takes over a second to arrive. He is in play by then, and she becomes the quitter.

## Cause

A dropped seat is kept out for a second, or longer [if a server fails](a-failed-edge-let-a-quitter-back.md). When only the path to her edge fails, the room cannot know that an answer is on its way.

## What was thought at first

We tried a delay of 3 s, which cured this case. But a seat's inputs wait until it has joined, so an honest player who just missed the start then had no answer for 3 s.
That broke P7 (inputs are answered) in 15 of 16 runs of a load test with no server's fault, and was undone. No delay keeps both: until her answer arrives, the two tests below give the room the same events.

The quitter cannot cause the fault, and must return in that same second. A game that plays on after `Dropped` is not affected.

## Fix

No delay is needed. A `Leave` is [dated](../asides.md) by the turns that its game had played. If the seat's only rivals have joined since, the room
refuses it, and the game is told and plays on. We also weighed honouring the date, so that the returned seat forfeits. That needs no new notice,
but a false date would then take the match from a player who had come back in good faith. A refusal harms nobody, whatever the date.

An undated `Leave` stays exposed. One that was sent before the `Joined` and held up looks like one that was sent after it, by a seat that keeps
its reports back. To refuse both is not safe either: such a client knows no refusal and sends no input after `Leave`, so it would lose standing still.

## Test

`an_answer_to_a_drop_that_its_own_network_holds_up_makes_no_quitter_of_its_player`, `a_player_whose_leave_crosses_its_rivals_return_plays_on`.
