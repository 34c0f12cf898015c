# A loser gets a draw if its opponent sends `Finish` before it is dropped

**State:** no fix is possible. **Found by:** the exhaustive test of endings.

## How it showed

Bob is losing. He sends `Finish`, which Ann cannot see, and stops reporting hashes. She sees `Lagging` and sends `Finish`. The
match ends undecided, and nobody forfeits.

## Cause

Two honest players who agree to stop send the room the same messages at the same times, if one stops its game a few seconds before
the other.

## Fix

None is possible, since any ruling against Bob falls on that honest player too. We tried one: the room noted who was missing at
the last `Finish`, and the referees made those seats quitters. A review then made honest seats forfeit in three ways, so it was
taken out. A winner who plays on until the `Dropped` is safe.

## Test

`a_loser_gets_no_draw_from_a_rival_who_finishes_before_it_is_dropped`, which is expected to fail.

## Cost

None.
