# On a slow link, a browser or TLS client never joined a match that had a snapshot

**State:** fixed. **Found by:** an independent review (C1).

## How it showed

At 80 KB/s over WebSocket, a client made 76 connections in 40 s and played no turn.

## Cause

The edge sent up to 64 KB as one WebSocket message, and TLS records of 16 KB. A client sees neither until its end, so it took the wait for
silence, moved, and began again.

## Fix

The edge cuts messages and records at 4 KB, which also cures games that have shipped.

## Test

`a_long_write_is_cut_into_short_records_and_messages`.

## Cost

About 0.5% more bytes in a download over TLS.
