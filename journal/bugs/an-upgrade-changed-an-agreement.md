# An upgrade changed a match's agreement

**State:** fixed, but for a seat that was outvoted in format 1. **Found by:** a review.

## How it showed

A host of a02fbb64 archived a match as `agreed`. A newer replica then led it, and its status said `disagreed`.

## Cause

Each host works the agreement out when it is asked. Two rules were added with no new format: for [an outvoted player who was replaced](a-backfill-made-a-forgery-agreed.md), and for [a newcomer's outcome](a-newcomers-outcome-passed-as-agreed.md).

## Fix

Those rules apply only to a match that ended in format 3. A leader that ends such a match in format 2 notes a seat that has played as outvoted, so that hosts of both builds say `disagreed`.

Format 1 has no such note, so [its rule](a-reload-was-agreed-in-format-1.md) still differs between builds. The only notes that would sway an older host there falsify an outcome, its date or a final hash, and so the ruling. To drop the rule would let a forgery be `agreed` for as long as a cell uses format 1.

## Test

`a_match_keeps_the_agreement_that_the_leader_which_ended_it_has_published`. `every_release_gives_one_agreement_to_a_seat_that_was_outvoted_in_format_1` is expected to fail.

## Cost

A match that a leader of a02fbb64 ended keeps that release's `agreed`. In a fork, the seat that was noted plays from the seed.
