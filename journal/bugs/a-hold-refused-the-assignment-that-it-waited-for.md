# A hold refused the retry of an assignment, and waited for its seat

**State:** fixed. **Found by:** an independent test of saves and the API.

## How it showed

An assignment was saved, and the power failed before it was answered. Its retry, with the same key, got a 503 for as long as the match was held.

## Cause

A held room answered only the copy of [a reissue](a-hold-refused-the-reissue-that-it-waited-for.md).

## Fix

It also answers a copy of the assignment that gave a seat its present player, which changes nothing. A backend's input still waits: no hold depends on its answer.

## Test

`a_held_room_answers_the_retry_of_an_assignment_that_it_has_saved`.

## Cost

None.
