# A new cell beside an emptied etcd passes for the cluster's first

**State:** fixed. **Found by:** an independent tester of the operator's tools.

## How it showed

etcd has lost its data. A new cell starts before any old one has written itself back. Until one does, a create that is retried at the new cell makes a second match.

## Cause

The new cell has only etcd to learn of others from. What it reads is just what a cluster's first cell reads.

A second form showed in an independent review. A new cell that started while etcd was down passed `health` and took matches that had no key. If its number then proved
to be taken, its hosts stopped, and the cluster denied those matches.

## Fix

We had called this impossible to mend, since [waiting](a-new-cell-read-etcd-too-early.md) only narrows it. But the operator knows. A cell now takes no match until etcd has listed it.
If it is listed beside no confirmed cell, its record is provisional, and a node that knows only such cells refuses a create that has a key and names no cell.
`admin init` confirms the first cell (`membership/src/listing.rs`). One whose hosts were seen to run without etcd needs no command, so the usual way to grow is unchanged. The records of `d10dfc9b` count as confirmed.

Our first version did not list such a cell at all, which needs no new field. But then a new cluster took no match of any kind, and failed `health`, for a danger that concerns only keys.
We also thought of ending the wait after an hour, when old keys have expired. But old cells that are cut off from etcd go on taking new ones.

One `init` does one thing. If it has to found the cell, it does not also call it the first, since it may have been given only for an absent host.

## Test

`a_cell_that_begins_beside_an_emptied_etcd_does_not_take_itself_for_the_first`, `a_cell_that_etcd_has_never_listed_takes_no_match_and_fails_health`,
`a_cell_that_began_without_etcd_is_the_first_with_no_command`.

## Cost

One command in the life of a cluster that begins with etcd. A new cell takes its first match about half a second later.
