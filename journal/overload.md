# What an edge thread does when it has too much to do

*Partly overtaken. One scheduler has replaced these budgets: see [edge-scheduler.md](edge-scheduler.md).*

**Problem.** After a host dies, a surviving edge thread has a third more players, and 1,300 of them arrive within a
second. It must let them in before P8's 2 s are up, and keep its own players within P10's 250 ms. In `burst.toml` the
threads are two thirds busy with turns alone, and over TLS more than three quarters. [burst.md](burst.md) has the whole runs.

Figures are from `burst.toml` at full size, in ms. Those marked * are single runs with the fault moved to 9 s, on a machine
whose speed varied by a tenth from one minute to the next.

| Policy | Commit | TCP: gap p99; bystanders' command p99 | TLS: longest gap; bystanders' longest |
|---|---|---|---|
| All live turns first. Newcomers' budget stretches with the time that took | 7860691, 6799915 | 716 to 770; 154 to 168 | 3,420*; 594* |
| Live turns get 6 ms a pass, and newcomers 6 | not kept | 716*; 186* | 2,327*; 529* |
| Newcomers get 1.5 ms, and 6 once they have waited 300 ms | 8b41091 | 842 to 1,128; 124 to 168 | 2,677 to 2,955; 418 to 573 |
| **The same, and a thread that stays behind sends turns in pairs** | 462772f | see [burst.md](burst.md) | 1,921*; 387* |

## A share of the last pass is unstable

Giving newcomers as long as the live turns took sounds like half of the time each. But live turns pile up in proportion
to the whole pass. If they need more than half of the thread, each pass is longer than the one before, until the queue is
empty. The bots' threads had the same rule, and the same flaw. A *fixed* budget is stable, and wastes nothing, because a
thread with work left does not sleep. It starves newcomers only when there is no spare time at all, and their waiting shows
that. So the budget now grows with the wait, and not with the pass. That spends 130 ms or more of the failover on the bystanders.

## Live turns need a budget too

A pass read its trunks once and then wrote every turn. When that took 100 ms, a turn could wait a pass to be read and
another to be written. Now the trunks are read every 6 ms, and a player whose place in the lane comes up gets everything
that it is owed by then.

## Pairs

A packet costs about 17 µs at its two ends, whatever is in it. A thread that falls 100 ms behind finds two turns for
each player and so halves its own work, but by then every queue on the machine is long, and P10 is broken.
So a thread whose lane has not been empty for 200 ms does that on purpose, for 400 ms, or up to 3 s while a crowd comes in.
Every other turn waits for the next; rooms take turns at it. `ironfield_edge_threads_short_of_time` shows it.

The price is that those players' commands take up to 100 ms longer, and so miss the bound of 130 ms. That is why it waits
for a lasting backlog: one stall of 40 ms must not set it off. It does nothing for matches of under 10 turns a second.

## A crowd that nobody could join

An independent audit sent 7,600 TLS clients to one thread, and after the first few nobody got in, for good. Accepting is
quicker than greeting, so the 4,096 places for callers without a ticket filled. Each new caller then displaced the oldest,
whose handshake was half done, and who called again. The first version of the edge had this too. Callers now wait in the kernel's
backlog while 256 have yet to be read from, and all 15,200 of that workload get in within seconds. Forced onto one thread by a
fault they are late, by up to 9 s, and never wrong.

Our first cure (56ce194) did harm, as the next audit showed. It counted everyone with bytes waiting, so 1,000 strangers who dripped
bytes kept a real caller out for 1.5 s. And it displaced nobody in its first half second, so 14,000 silent callers a second filled
the kernel's backlog and delayed one by up to 4 s. Those are now 20 and 9 ms at most. The price is that under such a flood a caller has
only 290 ms to say `Hello`. Displacing the silent first would mend that, and is not built.

## Spectators

Batching two turns for a spectator uses 150 of P10's 250 ms, and spectators were the first to break it in every failing run.
A thread now batches only for more than 32 viewers of one match. By arithmetic the league pays 6% more packets for that.

When a delayed match ends, every viewer is owed the whole delay: 18 million turns in `final.toml`. They are now released
at 200,000 a second on each thread. The first version had only that limit and the match's own pace. An independent review
showed that a long delay then outlasted the minute for which a host keeps an ended match, so that 2,600 viewers lost its
last 2,400 turns. Any delay is now lifted in 5 s, and an edge that holds the rest of a match no longer needs the host.
The same review found that the league's delayed viewers left before their last turn. Those of a sampled match now wait for it.

## TLS

A reconnect cost about 0.5 ms of cryptography at its two ends. Sessions now resume at any edge, which removes the
signatures, and AES-128 with SHA-256 comes first. **Alone that did not shorten the gap** (3,271* and 3,414* before, 3,420* after):
the key exchange remains, and the edges had no time to give it. The review also found that the first version resumed TLS 1.2,
where a stolen key would open recorded traffic. The `tls` port now speaks 1.3 only, and browsers and the API do not resume.
