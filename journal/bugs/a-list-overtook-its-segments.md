# A live copy that was behind lost turns that it had

**State:** fixed. **Found by:** the control plane's simulation, with a store that refuses or denies writes.

## How it showed

A group's copy had 41 turns of a young match. After the leader's next write it had 11.

## Cause

A list holds each match's last turns itself, and only the newest list counted. After a failed write, a leader stores its list at once, with the oldest segment that the store lacks.
The turns that were in the list before may by then be in a later segment, which waits its turn. A rescue at that moment kept fewer turns than it would have a moment earlier.

## Fix

A leader keeps an older list for as long as the store lacks a segment that was closed after it. A rescue that finds a gap also reads the older lists, and takes their turns last, after those of the newest list.
A deposed leader no longer deletes its own last list because of a later leader's, whose segments it cannot know.

A review of the first fix found that it kept only one tail for each count of turns, so a paused match's empty tail could replace its full one. All are kept now, and none whose list names a segment that the newest does not.
A history that undetected backups have undone since the last segment still cannot be told from the match's own.

The other way was to hold each list back until its segments are stored. That would hide new matches from a rescue for as long as the copy is behind.

## Test

`a_list_that_is_stored_ahead_of_its_segments_drops_no_turns`. The simulation's ledger no longer excuses this loss in any of its tests.
`a_rescue_takes_from_an_older_list_what_a_missing_segment_would_have_had` plays the rescue.

## Cost

No format, and no request while a copy keeps up. A copy that is behind keeps at most one more object for each 32 s, and its rescue reads those. A successor of version 0.4 reads only the newest list, as before.
