# `accept-archive` was undone by a late write, by itself at another host, or said that nothing had changed

**State:** fixed. **Found by:** independent tests of the store and of the operator's tools.

## How it showed

- The store carried out the order's write and answered with an error. The order said `nothing changed`, and every host stopped archiving.
- The write of a failed order landed after a second order had succeeded, with the same effect.
- The order was given at three hosts at once. All three succeeded, and every host then knew of two archives.

## Cause

Each order drew a random mark and replaced the store's with no condition, and every error was reported as a refusal.

## Fix

- A new mark is derived from the one that the hosts have recorded, so orders that are repeated or given at once write the same text, and record the same move.
- It ends with its count of moves, and so does the mark that voids it. An order first leaves a *receipt* for its mark. A host that finds an earlier mark beside the receipt of its own knows that a write was late, and puts its own back. A backup has no such receipt.
- From the first write on, a failure is "in doubt". So is an order that some host is not known to have heard of.

We first meant to give marks rising names. That costs a listing in every check of the store, and 0.3 and 0.4 would not see them. Sending the order to the lowest host would have cured only the third symptom.

An independent test of this fix found that hosts undid a void mark in a cell that was set up again on an accepted archive. Its hosts had recorded no move, though the mark said `move 1`.
So the void said `move 0`, and passed for a late write. A void and an order now both count on from the greater of the two numbers.
We left the record at 0, since hosts of 0.4 in the same cell record that for the same mark.

## Test

`a_mark_that_lands_after_a_later_order_stops_no_host`, `a_backup_with_an_earlier_mark_does_not_pass_for_a_late_write`, `the_same_order_at_every_host_at_once_is_in_effect`, `a_cell_that_is_set_up_again_on_its_archive_counts_on_from_its_mark` and `an_order_that_a_host_has_not_heard_of_does_not_succeed`.

## Cost

One more write for each order. No format: older builds compare the mark's text, and do not parse it. An order that one of them carries out still draws a random mark.
