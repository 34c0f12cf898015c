# A fork's retry went by the parent's later state

**State:** fixed. **Found by:** independent tests of forks, of keys and of the archive.

## How it showed

A retry had a working pass for a seat that was open in the fork. Another got a final 400 though the fork existed, once a replaced player had left the parent, or the parent had been cut off with fewer turns.

## Cause

The request was checked, and its passes chosen, from the parent as it was at that try. A leader attached any pass that was not revoked.

## Fix

If a keyed request cannot make a fork now, for whatever reason, its key is still looked up. A fork that has loaded is answered from its own seats and turns. A leader attaches nobody to an open seat.

## Test

`a_forks_retry_gets_the_first_answer_whatever_has_become_of_the_parents_seats`, `a_forks_retry_needs_nothing_of_its_parent`, `nobody_is_attached_to_an_open_seat`.

## Cost

A keyed request that is refused takes a search for its key first.
