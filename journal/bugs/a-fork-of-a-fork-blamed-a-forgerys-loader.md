# A fork of a fork blamed a player who had only loaded a forged snapshot

**State:** fixed. **Found by:** an independent test of a ranked season.

## How it showed

Two colluders forged a snapshot, which a late joiner loaded. The first fork's ruling blamed the two. A fork of that fork blamed all three.

## Cause

Which backers of a snapshot are second-hand was worked out from the wins before it. A fork has none before the one that it takes over, so it passed every backer on as first-hand.

## Fix

The snapshot's own win counts too, and that lists only the parent's first-hand backers.

## Test

`no_fork_of_a_fork_blames_a_player_who_only_loaded_a_forgery`.

## Cost

None.
