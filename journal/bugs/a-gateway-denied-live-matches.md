# A gateway without `etcd` gave a 404 for live matches

**State:** fixed. **Found by:** an independent review (L12).

## How it showed

A gateway was added to a cluster of two cells with no `etcd` line. It passed `health`, said "there is no cell 2" of
live matches, and left them out of its listing.

## Cause

A node took its own lack of the flag for proof that there was one cell, and gossip gave the list of cells only to a
node that awaited etcd.

## Fix

Gossip's digest and reply cover the cells' records. A node's entry says whether it follows etcd. A node denies a
cell only if it has heard from a host, knows of no record, and no member follows etcd.

## Test

`a_gateway_without_etcd_learns_of_other_cells_from_its_hosts_and_denies_none`.

## Cost

Entries and gossip change their layout. A reply to gossip that finds a difference is larger by the cells' records.
