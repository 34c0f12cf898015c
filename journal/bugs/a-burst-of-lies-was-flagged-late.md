# A burst of lies about the past was not flagged within 40 turns

**State:** fixed. **Found by:** an independent review (M13).

## How it showed

One seat lied about every other turn of 7,800. Of the 3,900 flags, 956 came more than 40 turns after the last report was saved.

## Cause

A turn held 64 flags, while the room took 820 of a seat's reports with each. The newest turns were flagged first, so an older flag
could wait for as long as the lies went on.

## Fix

A turn holds up to 500 flags. Recent turns go first, and the rest in the order in which they were found. When 8,192 flags are owed, or
may be once late reports are compared, the room takes reports more slowly than it flags them. Each seat keeps a share, so ordinary
reports do not wait. A scan begins early when half that many turns wait for one, so an honest burst is not slowed.

No flag goes out in a pause. At first each seat's share there was 2,048 reports, so seven liars could pile up over 40 turns of flags, and
a returning seat with more reports than that could not end the pause. Now a pause that owes 8,192 flags takes only reports about the last
few turns, and takes those ahead of the seat's older ones. A seat that the pause is waiting for has room for 4,096 flags more, so its receipts go on.

## Test

`a_burst_of_lies_is_flagged_within_forty_turns_of_being_saved`,
`lies_that_many_seats_tell_in_a_pause_are_flagged_within_forty_turns_of_being_saved` and
`lies_in_a_pause_do_not_keep_a_seat_with_many_reports_from_ending_it`.

## Cost

A liar can add 45 KB to each turn until its lies are all flagged, where it could add 6 KB for longer. Another seat's burst of reports is
saved more slowly meanwhile.
