# On a busy machine, one key's crowd held up every other call to the API

**State:** fixed. **Found by:** the check of the promises (N3).

## How it showed

With 200 readers at each node, on a machine with three times as much work as cores, another key's calls got 503s. The nodes' pings to each other timed out.

## Cause

The API's one thread runs its tasks in rounds, and every round had all 200 of the crowd's requests. Each step of any other call waited for a whole round, and so did the
answer to a ping, which has 1.1 s. A thread that gets little of a core needs seconds for such a round. The fix for L2 gave those steps fewer turns still.

## Fix

Once a key's requests have run for 2 ms of a round, its new ones wait in a queue of their own, from which four start in each round. Calls that
other nodes make for that key count too.

Below, the API threads of three hosts and a gateway share one core with some busy loops, beside 600 matches and that crowd. Each is one run of 25 s on a shared machine.

| Busy loops | Another key's median wait, s | Its longest wait, s | The crowd's answers |
|---|---|---|---|
| 0 | 1.04, now 0.06 | 13.3, now 0.5 | 14,932, now 14,524 |
| 2 | 7.90, now 0.28 | Over 20, now 3.9 | 6,002, now 4,829 |
| 5 | 3.61, now 0.50 | Over 20, now 7.6 | 3,475, now 3,162 |

## Test

`a_crowd_of_one_key_leaves_short_rounds_for_the_others`.

## Cost

A key that keeps the thread busy got 3 to 20% fewer answers in those runs. Each step of a request reads the clock twice.
