# Four connections with no key held `/readyz` up for 20 s

**State:** fixed. **Found by:** an independent review (X10).

## How it showed

Four connections each asked for `/readyz` 1,000 times, and an honest probe was answered after 19.5 s.

## Cause

All callers waited in one queue that passed 200 a second.

## Fix

The queue is gone. The answer was already cached, so that the replica thread is asked only ten times a second.

A review then held the API up for 10 s with 100 connections that sent costly headers without end. So a connection that is not kept rests for a
millisecond after each 4 KiB. Under the same flood a probe then took 0.1 to 0.25 s, and 1.3 s once.

## Test

`a_flood_of_probes_holds_up_no_other` and `a_connection_with_no_key_is_read_a_little_at_a_time_and_not_for_long`.

## Cost

An upload on a connection beyond its key's share is read at 2 to 4 MB a second.
