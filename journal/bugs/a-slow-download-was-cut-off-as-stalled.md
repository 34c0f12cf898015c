# A slow but steady download was cut off as stalled

**State:** fixed. **Found by:** an independent tester of the archive.

## How it showed

Clients that read a replay of over 4 MB at 30 kB/s were reset after half a minute.

## Cause

The kernel took 4 MB at once, and called the socket writable only when a third of that had gone. The server saw no progress meanwhile.

## Fix

The kernel is given 128 KiB of unsent bytes at most. A download must still take one chunk of 256 KiB in 30 s, since it holds one of its key's slots.

## Test

`the_kernel_holds_so_little_of_a_download_that_a_slow_reader_shows_progress`.

## Cost

The API's thread is woken more often for a large download. We did not measure that.
