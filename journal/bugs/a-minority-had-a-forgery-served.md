# Two cheats of eight had a forgery served, and those who loaded it were not told

**State:** fixed. **Found by:** an independent review (K2).

## How it showed

Six honest seats were 4.5 s behind, and 20 of 20 spectators were served the forgery of the other two. When the cheats had lied
for a while before, the late votes raised no flag, and the spectators watched the forged world until `Ended`.

## Cause

The vote ignored seats that had not spoken. One flag covers a whole run of disagreement, and it could be older than the snapshot.

## Fix

A seat that was in play at the snapshot's turn counts against every claim that it has not made. A winner that loses its backing is
withdrawn for good, which the replicated state remembers. Its turn is flagged if hashes differ, and again for each further hash.

Hashes need not differ, as when the forgers are removed and the others were silent. P17 (divergence flagged) forbids a flag then, and no
other message makes a client start again. So a client may name its snapshot in `Loaded`, and only such a client is sent `Withdrawn`.
A download that is under way is cut off. A player whose own seat still backs the snapshot is not told, or a reissue in a duel would
throw away the opponent's game. A few bytes are kept of each older win, since an official may take many minutes to act.

A backer's second claim with the same hash is ignored once the first has won. It would raise no flag, so it would let a player in a duel
make its opponent start again at no cost.

## Test

`seats_in_play_that_have_not_spoken_count_against_a_claim`,
`the_turn_of_a_snapshot_that_is_outvoted_is_flagged_even_within_a_run_of_disagreement`,
`the_next_leader_tells_of_a_snapshot_that_has_lost_a_backer`,
`a_snapshot_is_named_on_each_connection_and_given_up_when_it_is_withdrawn`, and the simulator with `--snapshots --late-votes`.

## Cost

While half of the seats in play are silent, joiners play from an older snapshot or the seed. When an official replaces a backer whose
vote was needed, the other clients that came from its snapshots start again, though those were probably true. A room's checkpoint
has a new layout, and the client protocol has two optional messages.
