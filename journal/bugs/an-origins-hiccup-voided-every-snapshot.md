# An origin's hiccup at a match's end voided its viewers' snapshots

**State:** fixed. **Found by:** an independent test of the clients.

## How it showed

An origin was paused for 3 s as the match ended. Its viewers rejected their true snapshots, and were rushed through the whole match.

## Cause

An origin that lost its edge used the replay of any match that was over. A replay lists no withdrawals, so viewers must distrust every snapshot.

## Fix

It uses the replay only if the match is archived, or the edge has said that it lacks the match or its turns. Otherwise it dials again.

## Test

`an_edge_that_fails_as_the_match_ends_costs_no_viewer_its_snapshot`.

## Cost

An origin whose edge is full answers 503 until the match is archived, as it does for a live one.
