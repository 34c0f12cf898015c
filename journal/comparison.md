# Comparing two builds

**Problem.** Three rounds of tuning had gained nothing that could be shown. Each figure came from another script, machine or build of the bots, and none counted interrupts.

`scripts/compare` runs both builds in turn, against the new build's bots, and swaps their order in each round. Runs share the machine, on separate cores.

| Question | Choice | Why not the alternative |
|---|---|---|
| How is capacity found? | A fresh run at each load, bisected to 8% | Not built: one run with a rising load would always have standbys' handshakes in it |
| How does an old build get past admission? | One line of its source is changed as it is built | Idle gateways would raise the limit with no change, but cost the hosts heartbeats |
| What is a crowded match? | One with many spectators | d10dfc9b has at most eight seats |
| How are interrupts counted? | As the time for which a core is not idle | A thread's own time has only those that happen to interrupt it |

## What spoilt the first comparisons

- **Bots shared a core with their packets' interrupts,** and ran 20 to 50 ms late at p99, which counted against the server. In pinned runs those cores now run no bots, and the lag is mostly 4 to 9 ms.
- **The bots ran out of ports** above 2,800 matches over UDP. The raw sender seemed to collapse with its cores 54% busy.
- **One core took all the interrupts of 80,000 connections,** and p99 was 1.5 s with either build. That cause is our guess. There is now a core for each 10,000 bots.
- **d10dfc9b's bots took a newer build's hosts for one machine,** so two thirds of them dialled an edge that was not their leader's: 194 bytes between hosts for a match-turn, and not 117. Figures in other
  entries that were taken with those bots include that extra hop. `scripts/compare` never did, and `scripts/wire` now names each host's machine.
- **A refused match makes a server look cheap,** since the time is divided by the matches that were asked for. Such a run counts violations, and its figure is marked.
- **Other work on other cores moves a result by more than most changes do.** One pair of runs showed 90 µs before a gain and 104 after it. On a busy machine,
  compare a profile's samples outside the kernel with those inside, if the kernel's work has not changed.

## What capacity means

The bound on latency ends the search, and not the core. At capacity, cores were 46 to 61% busy with either build, probably because a cohort's turns leave in one burst whose end is late.

## Two sittings

The second sitting's machine was short of real cores, and its time ran out before the third search for capacity. The first was an hour's commits earlier, and its cores
waited only 16 s.

| First sitting, d10dfc9b and then new | µs a match-turn | Matches a core, one search |
|---|---|---|
| UDP | 87, 80, 84; 78, 74, 74 | 629; 727 |
| The raw sender | 51, 47, 47 | At least 935, where the ports ran out |
| TLS | 113, 100, 110; 93, 92, 93 | 325; 477 |
| WebSocket | 113, 108, 120; 101, 97, 89 | |
| The bare relay | 67, 66, 71 | |

In the second, at c7c0ad24, the ratios of cost were 0.91 over UDP, 0.54 with the raw sender, 0.86 over TLS and 0.78 over WebSocket. Those of capacity were 1.2, 1.8 and 1.3. The first version, df3707c, took 89 µs over plain TCP.
One run each of `ladder.toml`, `mixed.toml` and `crowded.toml` had 0.86, 0.94 and 0.94 over UDP, 0.54, 0.68 and 0.52 with the raw sender, and 0.85, 0.99 and 0.85 over TLS.
