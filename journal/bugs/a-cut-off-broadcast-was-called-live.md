# A cut-off match's broadcast was called live

**State:** fixed. **Found by:** an independent test of the clients.

## How it showed

With a spectators' delay, an origin that was asked less often than every 2 s always answered with a live head, so a small audience never learnt of the cut-off.

## Cause

An origin looks an end up again after 2 s. The edge welcomed it with the delayed head, and it answered from that before the edge had lifted the delay and said goodbye.

## Fix

An origin that has known an end waits for the edge's word. The edge begins to lift a cut-off's delay at once.

## Test

`a_match_that_was_cut_off_is_not_called_live_while_its_end_is_looked_up_again`.

## Cost

If such a match is live again, as after a restore, its files get a 503 for 5 s.
