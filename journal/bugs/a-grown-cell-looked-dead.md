# A cell that had grown looked dead from outside, and could be retired alive

**State:** fixed. **Found by:** an independent review (L6).

## How it showed

A cell grew from three hosts to six, and its first three were stopped. Other cells answered 503 for its live
matches. `retire-cell` was allowed, and stopped it.

## Cause

A cell's contacts were replaced only when fewer than three were members, alive or not. `retire-cell` asked only
those, in turn and for at most 8 s.

## Fix

A cell is published again whenever one of its hosts is not a contact. `retire-cell` asks all of them at once.

## Test

`a_cell_is_reached_through_a_host_that_it_gained_after_its_founding`.

## Cost

One write to etcd, which every node is sent, for each host that is added or moved.
