# An heir with folders never copied what it had inherited

**State:** fixed. **Found by:** an independent tester of the operator's tools.

## How it showed

A cell was retired to one that shared its bucket. The heir then moved its archive into one host's folder, by the runbook. `health` passed while the retired cell's
replays and feed were on that host only. Its disk was replaced, and 10 of 10 replays got a 404.

## Cause

A partition did not name its cell. So repair, the scrub and the evidence for `remove` saw only the cell's own objects.

## Fix

A partition names its cell, and a folder's partitions include those of every inherited cell. A host checks all of its copies again when its cell inherits another,
and `health` fails until it has.

## Test

`an_heir_with_folders_keeps_three_copies_of_what_it_has_inherited`.

## Cost

The call by which hosts compare folders has a new field.
