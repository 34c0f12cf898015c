# Leaving a starved edge: built, and taken back

**Decision:** players still stay at a slow edge. Moving to a standby that keeps answering first helped in most runs, but cured none. The commit is "Move a player to its standby when its edge stays slow", with both SDKs and their scripts.

## The problem

On [500 machines](thousand-machines.md), players stayed at edges whose hypervisor stole most of their time, although they held a healthy standby.
Such an edge is seldom silent for long enough to count as dead. Worse, the SDK gives an edge that is often late *more* patience, because in a burst every edge is, and moving only adds work.

`deploy/league/starve DIR 85 60` reproduces it, but its report mixes two things: nine bots in ten share the starved cores with their edge, and no move can help those.
So a temporary probe in the SDK logged each command of the bots on the three healthy machines, with its edge. Only those at the edge that lost 85% suffered, 50 to 130 players.
At the edge that lost 60% the p99 was 130 to 140 ms, as everywhere else.

## What failed: racing the turns

The first design had the standby carry every turn for a moment, and moved if it kept bringing them 40 ms sooner. In one run, 15 of 233 such trials at the starved edge were won, and the p99 of its players stayed at 480 to 630 ms.
**Our guess that a late edge is late with most turns was wrong.** An edge sends turns before it does anything else, so most leave on time. What waits is the reading of inputs, and a ping waits with them.
Pings are also cheaper, since the standby need not join the match's feed.

## The second design: pinging both

| Part | What it prevents |
|---|---|
| A trial needs three turns 50 ms late between two of the standby's usual pings | Any cost on a good day |
| It begins only when such a ping is answered promptly | A herd: starts are spread over 5 s, and a slow standby is not tried |
| Both edges are pinged at once | Blaming the edge for the player's own line, or for the leader |
| A round waits for both answers. A lead of 30 ms scores one, anything else minus one, and a trial ends at 5 or −3 | Moving for one stall, or for jitter |
| The edge must also miss its own best round trip | Moving to an edge that is only nearer |
| The wait between trials doubles, from 4 s to 128 | Trying for ever on a bad line |
| The loser is left alone for 2 to 5 minutes | Returning to a home that is quick only while it is empty |

## The runs

These are the players of healthy machines who began at the starved edge, from about 12 to 22 s after the stealing began. Runs alternated, on eight cores of a machine whose others were full.
In the last three pairs a turn also counted as late if it lacked an input that was overdue. Times are in milliseconds.

| Commands still at that edge, without and with trials | Command p50, p90, p99 without | With | Trials won |
|---|---|---|---|
| 77%, 4% | 123, 320, 521 | 81, 136, 247 | 113 |
| 35%, 0% | 92, 202, 358 | 79, 135, 281 | 0 |
| 100%, 1% | 116, 216, 280 | 80, 130, 188 | 52 |
| 100%, 69% | 137, 310, 596 | 101, 214, 318 | 27 |
| 100%, 14% | 166, 414, 690 | 86, 155, 354 | 107 |
| 5%, 13% | 78, 160, 602 | 92, 211, 808 | 46 |
| 78%, 64% | 204, 533, 757 | 102, 204, 320 | 27 |

- The p99 was lower in six pairs of seven, but never the 135 of other players. In two runs most players stayed: we think that an edge which some have left wins enough rounds to keep the rest.
- The runs are noisy. Sometimes the edge fell silent for long enough to lose its players anyway, which explains the whole of the second pair.
- No trial was won at another edge. With nothing stolen and four times the load, 1,245 and 1,694 trials made 7 moves and 1, so there was no herd. A bad line was tried only in scripts.

It was taken back because it is no cure, and its cost in a mass failover was not measured. The next thing to try is to sum each edge's delays, in place of counting rounds.
