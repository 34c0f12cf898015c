# A node that `format_max` kept to format 1 gave wrong answers

**State:** fixed. **Found by:** an independent test of the operator's tools.

## How it showed

It denied that another cell's match was suspended, moved a feed's cursor past a cut-off, and gave another replay of version 2 than the match's leader.

## Cause

Its calls to other nodes were in format 1, which leaves those fields out. It then showed their defaults.

## Fix

A call whose answer is shown (`Rpc::is_shown`) uses the newest format of both builds, whatever `format_max` says.

## Test

`a_node_that_is_kept_to_format_1_shows_all_of_another_cells_status`,
`a_node_that_is_kept_to_format_1_shows_the_cut_offs_in_another_cells_feed` and `hosts_that_are_kept_to_format_1_give_the_same_replay`.

## Cost

None. What is stored is unchanged. A node of an older build still leaves out what it does not know.
