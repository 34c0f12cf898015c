# The retry of a keyed fork with `players` has got a 400 after the first try got a 201

**State:** the retry no longer does anything that can give a 400. **Found by:** an independent test of recent fixes.

## How it showed

It was seen once, before the upgrade in a run that began on a02fbb64. The parent was a fork whose seat changed hands in its lobby.

## Cause

That run was not reproduced, and a node of a02fbb64 probably answered it. But a retry still planned the fork again from the parent,
and then read the turns of the fork or of the parent for the generations of the passes. Either step could fail for a fork that existed.

## Fix

A keyed request first looks for its fork. If that has finished loading, the answer comes from its status alone, which in format 4
has `first_passes` and the ledger. A fork that was made in format 3 still reads its turns for the generations.

## Test

`a_forks_retry_is_answered_though_neither_match_can_give_its_turns`.
