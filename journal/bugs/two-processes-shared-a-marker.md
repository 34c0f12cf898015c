# Two processes shared one incarnation through the restart marker

**State:** fixed. **Found by:** an independent review (R3).

## How it showed

A host hung, and a second container was started on a copy of its volume with the same `/dev/shm`. Each made a majority
across a partition, and 40 turns differed.

## Cause

The copy matched a marker whose writer was still alive, so it kept the incarnation and nothing shut the first process
out.

## Fix

The marker file is locked. A process that cannot get the lock within half a second runs without a marker, and so begins
a new incarnation.

## Test

`the_marker_of_a_living_process_proves_nothing_to_a_second_one`, and the model's `twin-on-a-copy`.

## Cost

The second process cannot prove its disk at its own next start.
