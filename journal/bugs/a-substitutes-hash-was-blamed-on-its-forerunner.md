# A substitute's hash was blamed on its forerunner

**State:** fixed. **Found by:** a review of the console.

## How it showed

A seat was reissued at turn 175, to a substitute whose game went wrong as it caught up. The divergence's page named the sound former player.

## Cause

Only the seat of a report was saved, so the page took whoever had the seat in the flagged turn. But a substitute also reports the last 40 turns before it came.

## Fix

A report about a turn before its sender came gets a mark in the report log, with that occupant's place. The leader decides this as the report arrives, since it may still be queued when the seat changes hands again.
When a flag is raised, the room saves which of its hashes were marked, and the API gives each side's `senders`. To put a sender in every report would have added a byte or two to each, for a case that most matches never have.

## Test

`a_hash_is_put_down_to_whoever_sent_it_and_not_to_whoever_had_the_seat`, and the others in that file.

## Cost

Format 4. Senders are kept for the first eight flagged turns and for postmortems, which is all that the API shows.
