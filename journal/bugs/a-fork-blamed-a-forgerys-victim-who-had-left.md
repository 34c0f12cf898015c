# A fork blamed a forgery's victim, who had left its parent

**State:** fixed. **Found by:** an independent test of a ranked season.

## How it showed

A player loaded a forged state in which the game was over, gave that outcome and left. The parent's ruling excused it, and the fork's called it dishonest.

## Cause

The fork took over the leaver's outcome and its `Left`, but not the snapshots that excused them. The referee also forgot, at each `Started`, which replaced players it had excused.

## Fix

A fork, or a match from a replay of version 2, is handed its ancestors' snapshots as the remark `recorded_snapshots`. A false one excuses those who left in the recorded turns, and nobody else.
A live or an aborted match now lists its snapshots too, since it can be forked. See [the decision](../what-a-fork-keeps.md).

At first a false one excused the leavers of every recorded sitting. A second independent test found that a forgery in the first sitting so excused a quitter of the second, which had never had that snapshot.
To end each excuse at the next `Started` would have blamed the victims of a snapshot that was taken over. So the remark lists a snapshot once for each sitting that had it, and the referee counts.

## Test

`a_forgery_excuses_those_who_left_the_parent_after_it_and_nobody_who_comes_to_the_fork`, `a_line_of_forks_from_any_point_gets_the_forfeits_and_the_size_that_its_parent_would_have`,
`a_forgery_excuses_a_later_sittings_quitter_only_if_that_sitting_had_the_snapshot`.

## Cost

Format 5, and a referee that is built with the new SDK. A replay has one more optional section. A status lists up to about 1,000 more snapshots, if players have missed that many votes.
Only the first 512 of a line's snapshots are handed down, counting repeats, and none of the unlisted ones.
