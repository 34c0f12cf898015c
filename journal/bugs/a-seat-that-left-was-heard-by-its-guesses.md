# A seat that had left was heard about later turns, by its guesses

**State:** fixed. **Found by:** an independent review.

## How it showed

A seat reported hashes for turns that did not exist yet, and left. The two honest players then got a flag. One guess hit the turn of `Ending`, and made their result `disagreed`.

## Cause

Whether a seat had left was checked when a report arrived. A guess waits for its turn, and was not checked again.

## Fix

A guess about a turn after its seat's `Left` is dropped.

## Test

`a_seat_that_leaves_takes_its_guesses_about_later_turns_with_it`.

## Cost

None.
