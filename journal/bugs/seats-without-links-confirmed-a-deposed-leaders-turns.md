# Seats without links confirmed a deposed leader's turns

**State:** fixed in format 3. **Found by:** a review of what older clients leave out.

## How it showed

Two disks went back to backups beside a deposed leader's unsaved turns. Every seat returned with no `Link`, and no more turns than that leader. The match played on, and their last turns changed.

A first fix let no such seat confirm a turn in doubt. An audit of churn then found a match that stayed held after a true power cut, since one seat was away and the others sent no link.

## Cause

A hold ended once every seat was back, whatever each could show. To cut the match off would have cost such clients nearly every true power cut, since the last turn was always in doubt:
no disk records that an entry is committed until the next one.

## Fix

The two cases do differ. After a true power cut each turn that a player has had is on a majority of disks, and a deposed leader's turns are on one.
So the survey now takes an entry for committed if a majority has saved it in its own term. Answers and pre-votes carry that on to whichever replica is elected.

Few turns are then in doubt. If a seat claims one without a link, and no other seat's link covers it, the match is cut off as `unconfirmed`.

## Test

`seats_that_send_no_link_do_not_confirm_a_deposed_leaders_turns`, `a_seat_that_confirms_an_earlier_turn_does_not_vouch_for_one_that_sends_no_link`,
`after_a_true_power_cut_a_seat_confirms_its_last_turn_without_a_link` and `an_entry_is_committed_if_a_majority_has_saved_it_in_its_own_term`.
The model splits if an entry counts that a voter has only copied in a later term.

## Cost

A match whose clients all send no link is cut off if a power cut also loses a disk for good, and their last turn was on that disk and just one other. A survey's answer has two more fields.
A cell in format 2 has only the first fix.
