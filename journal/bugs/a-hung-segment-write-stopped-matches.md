# A leader whose segments hung, or could not be read, kept its matches

**State:** fixed. **Found by:** an independent review (S9).

## How it showed

One write of a segment never returned while the log still synced. The leader stopped applying and went on sending
heartbeats, so its matches stood still beside sound hosts. A leader whose reads of segments all failed gave late joiners
no turns.

## Cause

Only a failed write raised the alarm.

## Fix

The replica thread raises it too when a read or write of a segment has been out for 10 s. A repaired segment is read
back, and the alarm is raised for as long as that fails. The host then hands its groups over.

## Test

`a_leader_whose_segment_write_hangs_hands_its_matches_over`,
`a_leader_that_cannot_read_even_repaired_segments_hands_its_matches_over`.

## Cost

One more read of each repaired segment.
