# An aborted match had the replay of an ended one

**State:** fixed. **Found by:** an independent test of the store, and one of the operator's tools.

## How it showed

A cell was lost between a match's replay and its status. The status said `cut_off` after 43 turns, while the replay had 100 and `Ended`, and a fork got 79.

## Cause

The status and the replay were each ranked by themselves, and a result's replay came first whether or not it had a status.

## Fix

`Ending::among` picks a match's ending from its statuses alone, and everything else follows it. A replay with no status is served only once the match itself is known to be gone, so that no status can come to belie it.
A fork and a replay of version 2 read an abort's status again after its turns, in case more has turned up in between.

The rescue does not make a status up from such a replay. That would have no seats, and would shut out the true result of a cell that is only cut off.
Nor does it take the replay's later turns into the abort, since the copy's ledger would not cover them. They stay in the store.

## Test

`a_replay_whose_status_was_never_stored_does_not_pass_for_that_of_the_abort`.

## Cost

One more request for each download of a replay, at the same time as the other.
