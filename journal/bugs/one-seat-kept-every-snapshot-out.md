# One seat kept every snapshot from every late joiner

**State:** fixed. **Found by:** an independent review (M4).

## How it showed

A cheat asked for old snapshots that only it still held, and reconnected when it was asked to upload one. All 20 joiners were sent
to the seed, though four honest seats had the newest.

## Cause

Any young upload kept the room from asking for any other snapshot, and only the four oldest searches were kept.

## Fix

An upload holds up only further requests for the same snapshot. Every search is kept, newest first. A seat that is slow to decline
is asked last too.

## Test

`a_seat_that_asks_for_old_snapshots_and_sits_on_them_holds_up_no_newer_one`,
`a_seat_that_is_slow_to_say_that_it_cannot_upload_is_asked_last`.

## Cost

Several seats of a match may upload different snapshots at once.
