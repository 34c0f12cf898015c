# A joiner waits over 10 s for a slow upload

**State:** open. **Found by:** a review, and the simulator with `--overload`.

## How it showed

A joiner waited 12 s for a snapshot of 1.5 MB whose holders upload at 1 Mbit/s. In a simulated overload, a spectator now and then got no turn for 10 s.
We made that common with 16 s at twice the edges' capacity, over UDP. The spectators that waited longest there were waiting for their leader to find a snapshot, so it is probably the same bug.

## Cause

A room tries one seat after another for 10 s, and waits longer still for an upload that is on course.

## Fix

None. The room could send a joiner to the seed sooner, but it cannot tell how fast that game plays old turns. A shorter search would also let 15 seats that drip keep a joiner from a large match's snapshot.

## Test

`a_joiner_starts_within_ten_seconds_though_uploads_run_at_a_megabit` is expected to fail.
