# Loading a replay's votes slowed other matches

**State:** fixed. **Found by:** an independent test of limits and extreme input.

## How it showed

A replay of 250 named seats, with a snapshot in every turn, cost a duel about 40% of its turns while it loaded.

## Cause

Each vote copied and sorted every player's id, to find who holds two seats.

## Fix

The seats that share a player are worked out only when the players change.

## Test

`a_recorded_vote_allocates_nothing_for_each_player`.

## Cost

None.
