# Uploads were given up just before they finished, so suspensions kept no snapshot

**State:** fixed. **Found by:** an independent test of the documented sizes.

## How it showed

Twelve matches of eight seats were suspended at one leader, with states of 15 MiB and uplinks of 8 Mbit/s. Seven kept no snapshot.
One match of 32 seats, with 60 MiB, was still not suspended after 241 s and 446 uploads.

## Cause

The number of uploaders doubled every 2 s, however well the first was doing. Together they passed the host's 256 MiB, and it gave up
the greatest bytes times age, which was the upload nearest its end. The archive's request then took seats that were resting for
seats that could not upload.

## Fix

- Beside an upload that is *steady*, at 240 KiB a second or more, only one other seat is asked, and none while the host has lately
  been short of room. Beside two, nobody is.
- A full host first gives up the uploads that another of the same snapshot will beat, and then those with the most time left.
- The archive's request begins its wait afresh when the host gives up an upload, and may try other seats for 40 s after the last
  steady one. It ends with its write, after ten minutes.

Three simpler rules were rejected on paper. With no second seat, one cheat could delay a state of 15 MiB by a minute, where it now
delays it by 2 s. With no doubling at all, a crowd of seats that drip would take 2 s each to pass. Giving up the greatest bytes times
time left picks uploads that are half done, so under a lasting overload none would get further.

## Test

`only_one_more_seat_is_asked_while_an_upload_is_steady`, `a_host_with_room_for_one_upload_of_each_match_delays_none`,
`a_host_with_room_for_a_few_uploads_lets_those_finish`, `a_save_waits_for_the_seats_whose_uploads_the_host_had_no_room_for`,
`a_save_whose_uploads_are_always_given_up_ends_after_ten_minutes`, `a_save_goes_on_with_another_seat_when_its_uploaders_leave_late`.

## Cost

If the first two seats upload at 2 Mbit/s, a faster third is never asked. A seat is not told that its upload was given up, so it
sends the rest for nothing.
