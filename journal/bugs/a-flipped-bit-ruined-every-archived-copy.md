# One flipped bit on one disk ruined every archived copy of a replay

**State:** fixed. **Found by:** an independent review (S1).

## How it showed

One bad read of the leader's temporary file gave three archived copies with a right checksum and a broken chain. With a
bucket, it damaged the only copy. The replicas then released the match.

## Cause

A replay of over 1 MiB was checked in one reading of its file and used in another: to pack it, to upload it, to copy it,
to rewrite it for a download, and to resume a match from it.

## Fix

A `Blob` keeps a checksum in memory for each 64 KiB of its file, taken when the block is written, or else when it is
first read. No reader is given a block that differs. That covers every later use at once. The job fails, and is tried
again from the segments.

## Test

`every_reading_of_a_file_gives_the_same_bytes_or_fails`.

## Cost

A CRC-32 for each reading of a large replay.
