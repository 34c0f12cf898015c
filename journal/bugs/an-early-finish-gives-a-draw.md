# A loser gets a draw if its opponent sends `Finish` before it is dropped

**State:** fixed. **Found by:** the exhaustive test of endings.

## How it showed

Bob is losing. He sends `Finish`, which Ann cannot see, and stops reporting hashes. She sees `Lagging` and sends `Finish`. The
match ends undecided, and nobody forfeits.

## Cause

Two honest players who agree to stop send the room the same messages at the same times, if one stops its game a few seconds before
the other.

## What was thought at first

None is possible, since any ruling against Bob falls on that honest player too. We tried one: the room noted who was missing at
the last `Finish`, and the referees made those seats quitters. A review then made honest seats forfeit in three ways, so it was
taken out. A winner who plays on until the `Dropped` is safe.

## Fix

Nobody need be blamed. The mistake was to call an undecided match a draw. A draw is now an outcome like any other, and `adjudicate` says to
resume a match that stopped undecided with two seats that do not forfeit.

## Test

`a_loser_gets_no_draw_from_a_rival_who_finishes_before_it_is_dropped`. `a_lone_cheat_never_ends_up_better_off_than_by_playing_on_honestly` now
resumes such matches, and has lost its exception for them.
