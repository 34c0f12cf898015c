# A lone viewer of a lost cell's match got 503s for a minute or more

**State:** fixed. **Found by:** an independent test of the clients.

## How it showed

After a rescue, 12 of 16 viewers were told of the abort within 10 to 86 s, and the others not within 90 s. A larger audience hid it.

## Cause

An origin believes an abort for 2 s. It then asked its edge again before it looked in the archive, and for a lost cell that takes
longer than a request may wait. The viewer came back after 2 to 4 s, when the answer had expired again.

## Fix

If the last answer came from the replay, the origin looks there again at once, beside asking the edge. Serving the old answer
meanwhile was rejected, since the match may have turned out to have more turns.

## Test

`a_lone_viewer_learns_of_an_abort_though_the_edge_never_answers_for_its_match`.

## Cost

None. The archive was asked as often before, a second later.
