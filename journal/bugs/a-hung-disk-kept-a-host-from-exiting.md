# A host whose data disk hung could not be stopped

**State:** fixed. **Found by:** an independent review (S3).

## How it showed

After `SIGTERM` the host handed its groups over, and then never exited. Further signals did nothing.

## Cause

It waited for the threads that write the log and the segments.

## Fix

It waits 10 s for them, and then exits with an error. That is no different from being killed, and the data directory stays locked until the last thread has gone.

## Test

`a_host_whose_data_disk_hangs_can_be_stopped_and_comes_back`.

## Cost

None.
