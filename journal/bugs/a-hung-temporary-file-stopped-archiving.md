# One hung temporary file kept all of a host's matches out of the archive

**State:** fixed. **Found by:** an independent review (S9).

## How it showed

One write of a large replay's temporary file never returned. No match that the host led got a result from then on, and `health` passed.

## Cause

One thread puts replays together for the archive. Only its reads of segments were watched.

## Fix

Its reads and writes of temporary files are watched too, so after 10 s the host counts as sick and hands its groups over.
It also refuses a copy that the next leader sends it, if the temporary file for that hangs.

## Test

`a_leader_whose_temporary_file_hangs_leaves_the_archiving_to_another`.

## Cost

None.
