# A fork's retry gave up its own id

**State:** fixed. **Found by:** an independent review of 52c0344c, which made the refusal permanent. No release has that commit.

## How it showed

The power failed after a fork's key was tied, and before its `Create` was committed. A retry while the parent was held got a 409 that called the match cut off,
and so did every later retry.

## Cause

A retry that cannot read its parent looks for a fork that an earlier try made. It did so with `Call::Inspect`. After a hold, a leader answers that call for an id
that it may have lost by giving the id up for good, since it takes the caller for a backend that will hear of the cut-off.

## Fix

`status_if_made` first asks the leader to archive a snapshot from before turn 0, which gives up no id. Only a match that the leader has is inspected. Any other
is looked for in the archive alone. The list of a match's forks, and the archive's question whether a match is live, ask in the same way.

The checks of a replay's ancestors and of spectators' passes still inspect: their matches had finished loading, so giving them up is right.

## Test

`a_fork_whose_creation_was_lost_before_a_power_cut_is_made_once_its_parent_is_no_longer_held` got the 409 without the fix. The two siblings have no test of their own.

## Cost

Two more calls for such a retry. If a live match has no archived snapshot, and an earlier write of one has not succeeded, the question may start another write.
