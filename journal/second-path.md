# A second path for a turn

**Problem.** Between VMs, single paths stall for 240 to 1,040 ms and lose nothing, while both machines and all other paths
run on ([one-core-runs.md](one-core-runs.md)). If it is the path from a leader to an edge, that edge's turns are late, and P10
allows 250 ms. A follower has the same turns, and another path.

## Options

The costs are by arithmetic, for one edge thread with 3,000 rooms in 30 groups at one leader, in a cell of 16.

| | In steady state | When that leader dies |
|---|---|---|
| Always send each turn by two paths | twice the turns on trunks | nothing |
| Ask every host for every overdue room | nothing | 45,000 asks, in vain |
| The same, with edges told who the followers are | a list to keep true | 6,000 asks, in vain |
| **Ask every host for one room of each group, and whoever is ahead for the rest** | a comparison for each feed and sweep | 450 asks, twice |

The last also finds the right follower. An edge often shares a machine with one of the two, whose appends are stalled too. With
only the first other host asked, 130 of 300 seeds broke P10.

## How it goes

1. A turn is 50 ms overdue, and its leader's trunk has been silent as long. The edge sends `Relay` for that room.
2. A replica that is not recovering sends the turns that it has applied, from memory, and then each new one for 1.5 s.
3. If one of them is news, and the leader is still silent once every trunk has been read, the edge asks that host for the whole
   group, and again every 250 ms while it stays ahead. Each turn is taken from whoever has it first.

A follower hears that a turn is saved with the next append or heartbeat, up to 120 ms later. That fits, so leaders send nothing
more. Inputs wait. Clients whose turns are relayed are sent elsewhere after 1.35 s, where others go after 1.1. `Relay` is in
version 2 of the trunk protocol, and an older host is not asked.

## Results

`scripts/stall-paths`: five hosts in network namespaces on one shared machine, with 300 matches, 1,456 players and 106 spectators.
Twenty stalls of 300 to 1,010 ms in 65 s. One run each; the two runs before this one with relays, and one more without, agree.

| | Without | With |
|---|---|---|
| Longest gap of a sampled player, ms (a period is 100) | 1,075 | **220** |
| Violations, all of P10 | 176 | **0** |
| Smooth player-minutes | 59.9% | **100%** |
| Command p99, ms (bound 130) | 342 | 245 |

It raised 40 alarms, one for each end of each stall. The simulator's `--stalls` has stalls of up to 1.3 s at 1 to 60 turns a second. In
60,000 seeds with 381,000 stalls, no player fell more than 172 ms behind. With no second path, 243 of 300 seeds fail.

With no stalls, a match's turn cost 176 and 173 µs with it, and 173 and 169 without, on a machine where other runs varied
by far more. With everything on one full core, there was one alarm in three runs of 20 s. A leader's power cut, at 300
matches, cost 502 and 511 ms with it and 499 and 487 without. Later, 20 VMs ran [without a violation](one-core-runs.md),
and an independent review had none with stalls of 1,075 to 1,290 ms.

## Wrong guesses

- **That 1.1 s was patience enough.** Stalls of 1,005 ms sent 30 clients away, whose turns were coming. Hence 1.35 s.
- **That a relayed turn shows the leader to be silent.** An edge that was itself held up may read the follower's trunk first,
  and asked for whole groups just when it was overloaded. It now decides at its tick.
- **That a ring of 32 KB was enough.** Three large turns, relayed together, pushed the first out before it was sent, and its page
  had to come from the leader (1 seed in 10,000). A relayed feed now keeps what a new one does.
- **That a match with turns is running.** One made from a recorded log has them while it waits. It raised hundreds of false
  alarms, and could be the one room that was asked for (4 seeds in 50,000). Only a live turn now counts, or
  [the leader's word](bugs/a-stall-before-a-feeds-first-live-turn.md).
- **That a relayed turn may wait for a pair,** on a thread short of time. The two delays add up to more than P10 allows.

## Not covered

Inputs, joining and old turns all wait for the leader, so a stall still shows in the command p99. Turns are late if a stall lasts
over 1.3 s, meets another or a change of leader, or begins before a feed has opened or its match has started or resumed. So they are if over 320 KB of them are missed.
