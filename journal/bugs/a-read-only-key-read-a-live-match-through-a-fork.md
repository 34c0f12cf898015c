# A read-only key read a live match through a fork

**State:** fixed. **Found by:** an independent review of forks.

## How it showed

The key fetched the replay of an ended fork, and read inputs of its live parent that spectators would get two minutes later.

## Cause

Only the fork itself had to be over.

## Fix

For that key every ancestor whose turns the replay holds must be over too. Until then it gets a 409.

## Test

`a_read_only_key_gets_no_replay_that_begins_with_the_turns_of_a_live_match`.

## Cost

Its download reads the status of the match and of each ancestor, and gets a 503 while an ancestor's cell is down.
