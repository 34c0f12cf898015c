# Lookups of dead nodes' names stopped the archive of healthy hosts

**State:** fixed. **Found by:** an independent review (L11).

## How it showed

A machine with three nodes died, and lookups of its name timed out. The other hosts then archived nothing.

## Cause

The HTTP clients resolved names on the runtime's blocking threads. Gossip began a lookup for each dead node every
second, and those filled the pool that the archive uses.

## Fix

The clients for peers and for etcd resolve each name on a thread of its own, one lookup at a time.

## Test

`looking_up_a_name_needs_none_of_the_runtimes_threads`.

## Cost

None.
