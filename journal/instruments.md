# Mending the instruments

**The problem.** Independent reviews found a cell that stayed congested for ever, and a returning host that never
recovered. Our own tools had seen neither. The simulator had no UDP and no full edge, the report left out the machine
that collapsed, and shortened load tests ended before the damage began. Other misses were the load tester's own.

## The load tester

| Flaw | Change | Evidence |
|---|---|---|
| A spectator's pass waited 3 s for a dead host | A second host is asked after 200 ms | With 200 joins in the 2 s after a death, p99 fell from 3,302 to 1,741 ms |
| A failed machine's bots never counted | They count from 5 s after its return, and a long stall is a violation | `deploy/league/rehearse` now lists its frozen machine |
| Slow bots looked like slow servers | The report gives the bots' lag, and never subtracts it | A worker that was stopped for 200 ms reported 206 |
| Of two faults at one moment, the first was judged alone | They share one start and one count of machines | Two of three hosts: "majority kept" for the first, and now for neither |

These runs shared their cores with other work, so their times are high.

A short timeout would have been simpler than a second call. But it closes a connection, which asks a busy host for one
more TLS handshake.

**A wrong guess.** We expected the second call to bring a pass in about 250 ms. Many still took 1.2 s. The tester was
searching for the match, and a search waits for every host. It now looks the match up beforehand. That left two waits,
which are the system's and are still there:

- An API host may forward the call to the dead leader, and takes about a second to give up.
- For about 1.3 s, passes may name the dead machine's edge first. A first dial runs alone for 900 ms.

Together they made the slowest of 200 joins take 2.0 s.

## The simulator

In three seeds of 13, bots use the real datagram transport, with no loss, 1% or 10%. Its keys are random, but sizes and
times are not, so a seed still repeats. 390 seeds took 34 s of processor time before and 35 s after. The fall-back to TLS
is not simulated.

`--overload` measures what the busiest edge needs, and then sets the capacity to a fraction of that. Fixed costs would
have to be tuned again after every change to the edge.

| Build | Seeds that failed |
|---|---|
| Before the pacer | 40 of 120, all over UDP |
| The first pacer | 21 of 260 |
| With its cuts mended | 5 of the same 260 |
| And with stale handshake replies dropped | 0 of the same 260 |
| As merged, on 600 other seeds | 3 |

**The seeds found one bug in the pacer.** Under a limit, replies to handshakes stood in a queue 2,000 long. Each arrived
after its client had dialled again, so some players could not reconnect for 10 s after an overload of 2 s.

**Three seeds failed.** The first two pass since the cures in [congestion](congestion.md#queues-that-served-nobody), and the third still failed then.

- In 1028 and 1562, edges that were short of time make about 140 handshakes a second, mostly for clients that have given
  up. A real thread asks for cookies long before that could fill it, so this may be an effect of the small scale.
- In 1464, clients have no standbys. They never go back to a machine that has returned, so two edges at 70% must carry
  the load of three for good. That was [not the whole story](simulator.md#curing-what-those-sweeps-left), and it passes now.

Hosts are never short of anything in these seeds. `scripts/congestion` covers that, on real processes.

## A power cut that was too cruel

After an imitated power cut, some hosts reported dozens of saved batches as lost, one at the end of each log file. That looked like a bug in the
log. It was the imitation, which took a sync to cover only the writes made through the same handle. An unsynced receipt from before a file was recycled
was undone at the cut, and that shortened the file. The hosts had mended the damage from their peers, so no check had failed.

## A stampede at the end

Some UDP bursts broke P10 for a few spectators, about half a minute after the dead host had returned. We had blamed going home, and then stalls of edge
threads. Both guesses were wrong. No leader had moved, and in a run that timed every pass of the edges and replicas, none took 70 ms.

The times in one such report were those of the run's end. Recorded matches are ended 1.2 s after the measured time, and all other bots leave together at 1.5 s.
Closing their sockets stalled every thread of bots for 130 to 230 ms, which made any last turn that was still on its way seem late. The tester reported its
own lag only during the measured time, so it did not show this. Leaving bots now wait in a queue, and no thread then stalled for 60 ms. The lag is reported to the end.

We did not reproduce the longest such gap, of 541 ms. An independent review found the changed tester as strict as before.
