# One write to etcd could join a cell, or stop it

**State:** fixed. **Found by:** an independent review (X2).

## How it showed

A copy of a node's record, with another id and address, became a member and was named in players' passes. Setting
`retired` in a cell's record made all its hosts exit for good.

## Cause

Nodes believed any record that named the cluster's id, and that id is in etcd too.

## Fix

Each record bears a keyed hash of its etcd key and its contents, for each accepted ticket key. Any other value
counts as absent, and is overwritten as a deleted one is. When the keys change, nodes read everything again, and
sign anew what the key in use has not signed, for cells that are down too.

A cell's record now has a version, as a node's had, so an old one that is put back loses. An old record of another
cell with the same number no longer stops a node whose own cell has been published. Garbage, an empty value or a key
that is not UTF-8 no longer stops the following of etcd.

## Test

`records_that_are_forged_moved_or_garbled_in_etcd_change_nothing`,
`records_follow_a_rotation_and_those_of_the_retired_key_are_ignored`,
`a_known_cell_outlasts_a_deleted_a_forged_a_replayed_and_a_strangers_record`.

## Cost

Records gain `tags`, and a cell's gains `version`. Each step of a ticket rotation makes every node read etcd once.
Another cluster's record cannot be told from a forged one, so a node that meets one under its number reports it and
no longer exits.
