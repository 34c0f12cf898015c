# The league's tests failed when the machine stalled

**State:** fixed. **Found by:** an independent review (T6).

## How it showed

On a busy machine, `crates/server/cli/tests/league/main.rs` failed in 2 runs of 30, with turns that were late while the bots themselves ran
500 ms late. With a disk that stalled it failed in 3 of 3.

## Cause

The tests held real processes to limits of 250 ms, whatever the machine did.

## Fix

Threads of the test watch every core and the disk, apart from the servers. A run in which none stalled for 80 ms is judged as before. In any
other, each stall is given to the history's checker as one machine's fault. That excuses late turns for 2 s after it, as a
[witness's](witnesses.md) stall does. Every other promise and bound is always judged. No workload or limit changed.

## Test

The tests of that file, with every sync stopped for up to 2.5 s once in 8 s.

## Cost

After a stall, those tests no longer require that each promise about time had a case to judge. The simulator holds the same limits exactly.
A history's first line has one more field, `origin_ns`.
