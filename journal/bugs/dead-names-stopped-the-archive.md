# A name that DNS did not answer for stopped the archive of healthy hosts

**State:** fixed. **Found by:** an independent review (L11).

## How it showed

A machine with three nodes died, and lookups of their names timed out. Results stopped reaching the feed.

## Cause

Gossip began a lookup for each dead node every second, on the pool of 16 threads that the archive uses too. A lookup
cannot be cancelled.

## Fix

The HTTP clients for other nodes and for etcd make one lookup at a time for each name, on a thread of its own.

## Test

`a_name_keeps_its_last_address_and_has_one_lookup_while_the_name_server_is_down`.

## Cost

None.
