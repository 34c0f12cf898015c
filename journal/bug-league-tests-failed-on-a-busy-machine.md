# The league's tests failed when the machine stalled

**State:** fixed. **Found by:** an independent review (T6).

## How it showed

On a busy machine, `crates/server/cli/tests/league/main.rs` failed in 2 runs of 30, with turns that were late while the bots themselves ran
500 ms late. With a disk that stalled it failed in 3 of 3.

## Cause

The tests held real processes to limits of 250 ms, whatever the machine did.

## Fix

Threads of the test watch every core and the disk, apart from the servers, for stalls of over 80 ms. A run that holds outright passes as before.
One that was only late is judged twice more by the history's checker, and must pass both:

- **By how much.** Every client is allowed the time that the stalls took, and an election. The same promises must be exercised.
- **When.** Each stall is one machine's fault, which excuses the 2 s after it, as a [witness's](witnesses.md) stall does. Some turns must be left to judge.

Every other promise and bound is always judged. No workload or limit changed. A first version had only the second judgement, and a review
showed that it passed a server which froze for 1.5 s beside a disk that often stalled briefly.

## Test

The tests of that file, with every sync stopped for up to 2.5 s once in 8 s.

## Cost

A machine that stalls all the time still fails these tests, and so can a load of several times its cores, or a disk that stops for seconds.
A history's first line has one more field, `origin_ns`.
