# Another cluster's folder passed for the archive

**State:** fixed. **Found by:** an independent tester of the operator's tools.

## How it showed

A machine was reused in a second cluster, with its archive folder. The second cluster's feed reported five results of the first, and repair copied them to every host.
With one wrong path to the first cluster's shared folder, the second's retention deleted its replays. `health` passed in both.

## Cause

A folder's mark was an empty file with a fixed name. Only a bucket's mark named its cluster.

## Fix

The mark's name is the cluster's id. The marks of the folder's other cells count too, since those may have inherited a cell with this one's number.
A host that finds another's stores, lists and expires nothing, and leaves the working files there alone. `accept-archive` is refused,
as it now is for another cluster's bucket, which it used to take without a word.

## Test

`another_clusters_folder_is_neither_copied_nor_accepted`, `an_archive_is_not_moved_into_another_clusters_bucket`,
`a_folder_of_another_cell_of_another_cluster_is_not_used_either`.

## Cost

The mark has moved to `cells/<cell>/marks/<cluster>`. Two clusters can no longer share a folder under different cell numbers.
