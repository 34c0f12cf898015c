# The league's tests failed when the machine stalled

**State:** fixed. **Found by:** an independent review (T6).

## How it showed

On a busy machine, `crates/server/cli/tests/league/main.rs` failed in 2 runs of 30, with turns that were late while the bots themselves ran
500 ms late. With a disk that stalled it failed in 3 of 3.

## Cause

The tests held real processes to limits of 250 ms, whatever the machine did.

## Fix

Threads of the test watch every core and the disk, apart from the servers, for stalls of over 80 ms. A run that holds outright passes as before.
If it was only late, the stalls are taken out of its history's times, and the promises about time are judged once more. So a stall excuses its
own length, in its own place. Every other promise and every bound is judged as before. No workload or limit changed.

Reviews rejected two earlier versions. One let each stall excuse 2 s, and the other allowed all stalls' time anywhere in the run. Both passed a
server that froze for 1.5 s.

## Test

The tests of that file, with every sync stopped for up to 2.5 s once in 8 s.

## Cost

A load of several times the machine's cores can still fail these tests, and so can a disk that stops for seconds.
A history's first line has one more field, `origin_ns`.
