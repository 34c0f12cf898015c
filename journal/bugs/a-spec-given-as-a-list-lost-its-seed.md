# A `spec` that was given as a list lost its seed

**State:** fixed. **Found by:** an independent tester of the clients.

## How it showed

The match was created, with a random seed in place of the given one.

## Cause

Serde takes a list for a struct, but the seed was looked for by its name.

## Fix

Such a request gets a 400.

## Test

`bad_requests_are_refused_in_words_and_leave_nothing_behind`.

## Cost

None.
