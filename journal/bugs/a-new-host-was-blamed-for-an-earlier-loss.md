# A new host was taken to have the last copies from a loss before it joined

**State:** fixed. **Found by:** an independent tester of the archive.

## How it showed

A host was accepted as lost and removed, and `health` passed. A new host joined, and its volume was away for 2 s while it was being filled. From then on it said that it had
lost its folder, and the end of the feed got a 503 until `accept-archive`. Nothing was ever at risk.

## Cause

[The roster's memory of losses](an-unmounted-folder-outwaits-a-loss.md) brought this. A host counted as behind every loss and move until it had been filled and marked,
even those from before it joined. A host that is behind, and has had two folders, waits for an operator.

## Fix

A host looks whether its folder is empty before it takes its first object. Once it is known never to have had another folder, it is not behind the losses and moves that it
had heard of by then. A later loss counts as before, and so does a move into a folder that an operator has filled.

## Test

`a_host_that_joins_after_a_loss_needs_no_order_if_its_volume_is_away_while_it_is_filled`.

## Cost

None that matters: a host with an unmarked folder lists its top directories in each round in which it takes no objects.
