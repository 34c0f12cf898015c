# A joiner who needs a lost segment is never told why it gets no turns

**State:** open. **Found by:** an independent review.

## How it showed

The leader answers each request for those turns with an empty page, so the edge asks again until it sends the client away as `Overloaded`.

## Cause

A page cannot say that its turns are lost.

## Fix

None yet. The edge should be told, and end the connection with a final `Bye`.

## Test

`a_joiner_who_needs_a_lost_segment_is_told_so` is expected to fail.

## Cost

None yet.
