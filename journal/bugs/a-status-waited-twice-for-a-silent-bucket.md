# Beside a silent bucket, a status took 40 s and a timeline 60 s

**State:** fixed. **Found by:** an independent test of the archive.

## How it showed

Requests about an archived match outlasted the 30 s that a caller allows. [The earlier fix](a-silent-bucket-held-requests-too-long.md) covered only downloads.

## Cause

After the read of a result had failed, the cut-offs were listed, and then the attachment was read. Each waited 20 s.

## Fix

A lookup ends at the bucket's first error. A search has 25 s in all, and names the cells that have yet to answer as incomplete.

## Test

`a_status_or_an_attachment_waits_for_a_silent_bucket_only_once`. The search's limit has no test.

## Cost

None.
