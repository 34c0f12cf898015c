# The jitter buffer

**The problem.** Turns leave evenly and arrive unevenly, and a game that plays each as it comes stutters. Any
delay that hides this is added to every command, and players notice at about 250 ms.

**The rule** (`crates/sdk/rust/src/jitter.rs`). Play a turn 63/64 of a period after the one before, but never
before it arrives and never more than 120 ms after. One late turn thus sets the delay, which then drains by
1.6 ms a turn. There is no estimator to tune, and a steady link gets no delay at all.

**Measured** with `session_benchmark`, an example in `crates/sdk/rust`: 36,000 turns at 10 a second on a simulated
link, where a lost packet comes 280 ms late and holds up the rest, as on TCP. A *stutter* is a gap over 116 ms,
which is one frame late, and a *hitch* is one over 250 ms.

| Link | No buffer: stutters / hitches | First version | Its mean delay | Now | Its mean delay |
|---|---|---|---|---|---|
| steady | 0 / 0 | 0 / 0 | 0 ms | 0 / 0 | 0 ms |
| 20 ms jitter | 827 / 0 | 0 / 0 | 4.6 ms | 0 / 0 | 4.6 ms |
| 80 ms jitter | 11,385 / 0 | 571 / 0 | 28 ms | 571 / 0 | 28 ms |
| 20 ms, 1% loss | 1,175 / 378 | 378 / 376 | 40 ms | 391 / 378 | 4.7 ms |
| 20 ms, 5% loss | 2,450 / 1,674 | 1,681 / 1,565 | 85 ms | 1,806 / 1,658 | 13 ms |

**A wrong guess.** The first version (last in `4de0ac6`) treated a loss as jitter, in the hope that the delay
left by one would soften the next. At 1% loss it cost every command 35 ms and prevented 2 hitches of 378. Now a
stall longer than the buffer could hide leaves no delay behind.

**What it cannot do** is hide a lost TCP packet. That is the datagram transport's job.
