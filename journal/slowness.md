# Slowness: measure it, and let no degree of it cause a loop

**Problem.** An independent review found that one host whose disk synced in 80 to 115 ms caused elections
for ever. The leader handed a group back to that host, gave up after 150 ms and appended again. The late
request for votes deposed it and then lost, and the next leader tried again at once.

We swept 24 degrees from 20 ms to 3.4 s in the simulator, and counted terms. A group needs at most eight
to be founded, fail over and go home. The review's band was one of three families of loops.

| What is slow | Degrees that looped before | Most terms | Cause |
|---|---|---|---|
| The home host's disk | 76 to 149 ms | 46 | Handover timeout |
| The home host's links | 49 ms to 2.2 s, with a gap | 41 | Handover timeout |
| Every disk | 119 to 149 ms, and from 711 ms | 37 | Handover and quorum timeouts |
| Every link | 61 to 76 ms, and from 364 ms | 35 | Handover and quorum timeouts |
| The disk that a majority needs | From 1.1 s | 20 | Election timeout |

The counts are the simulator's; the causes are from reading the code.

## Options

| Option | Result |
|---|---|
| A longer handover timeout | The review tried 400 ms. It only moves the band. |
| A backoff that outlives the term, and a fixed handover timeout | Built. Four of five sweeps still failed, with up to 22 terms. |
| **Measure each host, and scale every wait** | Chosen, with the backoff. No degree of any sweep takes more than eight terms. |

Hosts already exchanged a status ten times a second. Each status now carries the sender's sync time and an
echo that times the round trip. Their sum is the host's *response time*.

- An election gets 4 to 6.5 response times of the quickest majority, on top of its fixed time. The spread is
  random, because a fixed stagger of 100 ms breaks no tie on a link that takes longer than that.
- A leader waits three more response times before it concludes that it has lost its majority.
- A handover gets five response times of the successor, and the leader appends nothing meanwhile.
- A group goes home only if that host is within 50 ms of the quickest majority. Going home is optional, so
  the best cure is not to try. A slow host is then also given no new matches while others can take them.
- A host with a bad disk hands over only to one with a clearly better disk.
- Attempts back off from a second to an hour, across terms. This is for a disk that stalls now and then, which
  looks well whenever it is measured.

On healthy hosts the measured part is a few milliseconds, so failover is no slower. The cure does not depend on
the fixed parts: with all five election timers cut to about a third, no sweep looped.

A measurement must not outlast a stall, or the stall would delay the next failover. So the round trip may only
double at each status, and one slow sync that is over does not count.

## On real processes

Three hosts, one with a slowed `fdatasync`, restarted once. The figures are for the groups at home on it, in two
windows of 30 s, with a development build on a busy machine.

| Sync | Turns of 300 | Worst gap | Elections |
|---|---|---|---|
| 100 ms, before | 214 and 210 | 0.57 s | 15 and 15 |
| 100 ms | 300 and 300 | 0.11 s | 0 |
| 60, 80, 115 and 130 ms | 300 in every window | 0.14 s | 0 |
| 400 ms | 300 and 299 | 0.13 s | 0 |

## Found beside it

- **A match could not be ended** under the loop, since each leader began the 2 s wait for final hashes again.
  Counting the wait in turns alone would let a failover use it up and cost a player's hash. So each leader still
  gives 2 s, but a match ends after 5 s of turns whoever leads.
- **A standby could become home** after a replacement. A group now goes to its first voter that is not a standby.
- **A host that is far from all the others** could found groups but never finish a create. One whose every
  round trip is over 400 ms now counts as unwell, like one with a slow disk.

## Left undone

The time for which a follower bears a silent leader grows by only one round trip
([failure detection](failure-detection.md)). A steady delay causes no silence, but a
path that *stalls* for longer than that time, on both followers at once, still costs an election each time.
