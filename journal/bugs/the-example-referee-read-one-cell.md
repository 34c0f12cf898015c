# The example referee ruled on one cell's matches only

**State:** fixed. **Found by:** an independent reading of the example.

## How it showed

In a cluster of several cells, the matches of all but one never got a ruling.

## Cause

Each cell has its own feed. The referee named no cell, and kept one cursor.

## Fix

It lists the cells on each round, and keeps a cursor for each. An error in one feed, or about one withheld replay, holds up no other.

## Test

`the_referee_follows_every_cells_feed_though_one_is_down`.

## Cost

One more request a round, and one for each further cell.

## What a review found

A fork's replay gets a 503 while its parent's cell is down, and that held up a sound cell's feed. The referee now sets such a match aside, as for a 409.
The test is `the_referee_reads_on_past_a_match_whose_replay_is_unavailable`.
