# Bending under overload

[The door](overload-at-the-door.md) cured the collapse over UDP with about half of the needed time. This entry is about less time than that, and about TLS.

The scene: three hosts share a core with 2,000 to 2,500 players, and for 40 to 60 s other programs compete for it. The kernel shares time by thread, so when the hosts
have 40% of what they used, an edge thread has a quarter or less. The machine was very busy, the first row is a release build and the others are not, and each row is one run.

| Build, each adding to the last | SDK | Time left | Dropped | Longest gap | After the onset |
|---|---|---|---|---|---|
| Before | 0.4 | 40% | 1,684 of 2,310 | 65 s | 1,700 stay out |
| Absences are excused; a short backlog, for 1 s at a time | 0.4 | 44% | 0 | 62 s | 600 stay out |
| A third of the thread for resumes; the backlog stays short | 0.4 | 33% | 20 | 52 s | They come in at 20 a second |
| No seat for a dead `Hello`; `Welcome` first; no copies for standbys; overloaded sooner | 0.4 | About 31% | 0 | 50 s | All keep their connections, but reading inputs alone takes the thread |
| The same | 0.4 | 44% | 0 | 21 s | All get turns, until they flee again |
| A longer ring; the SDK's patience | New | 39% | 0 | 20 s | No move, and gaps of 2.2 to 2.8 s |

The changes within a row were not measured apart.

## What went wrong

A count of each class's tasks, time and queue showed the following.

- **Resumes got under 1% of the thread, where the scheduler meant them to have an eighth.** The overdue classes took turns by task, and a task of turns is a batch. A `Welcome` is a resume, and so is a player who is over 2 KB behind.
  An overloaded thread now gives them one time slice in three, and writes a player's `Welcome` first.
- **A player who was over 32 turns behind needed a page from its host,** which was overloaded too. That, or the last point, is probably the gap of 17.7 s that one run over UDP had. The ring now keeps 256 turns while the thread is short of time, within the same bytes.
- **A standby's `Hello` took the seat after its client had hung up.** Only new connections were checked for that.
- **The TCP backlog held only callers that had given up,** and each cost a TLS session before it was refused. An overloaded thread now takes only as many as its gate reads, and keeps the backlog short.
- **Every client hedged and then moved,** to an edge that was as slow. Its standby's feed doubled that edge's work. An overloaded edge now opens none while its own turns are overdue, and the SDKs allow a congested edge twice its recent silences.
- **An edge counted as overloaded only after 3 s,** and had by then sent its players away for want of a leader. It now does so as soon as inputs have waited 600 ms, and for 2 s after a freeze.

## Over UDP

With about half of the time, one pass of an edge thread takes 1 to 3 s, most of it in reading packets. The 2 s for which it counted as short of time ran out within a pass, and it sent 500 players away at once.
A pass of a second now counts as a freeze. A starved thread keeps its players even if it catches up in every pass, and the 20 s limit on that runs only while the leader sends no turns.

Three runs, with 2,635 to 2,800 players and a third of a core, dropped 0, 310 and 0 players. Only the last had all the changes, and in it every player kept its connection.
The second lost track of why its players were absent, because leaders changed too fast for their notes to spread. Such an absence is now excused.

**The hosts then fail, and that is not fixed.** In that last run each had about 40 elections, and some players had no turn for 36 s. Each election reopens every feed and resends every unsaved input, which probably causes the next. It ended within 4 s of the overload.

## With all threads slowed alike

`scripts/congestion time` pauses the hosts for part of every 10 ms. These runs had the steps of the `half-time` rows of `scripts/acceptance`, but a third to a half of their matches, an unoptimised build and a very busy machine. Each row is one run.

| Transport | Players | Clients lost | Longest gap with half of the time | Commands in time in the first second after it | Longest gap with a freeze of 3 s at 95% | Commands in time, from 10 s after it |
|---|---|---|---|---|---|---|
| UDP | 1,000 | 0 | 1.5 s | 100% | 5.9 s | 74 to 100% |
| TLS | 1,000 | 0 | 1.5 s | 100% | 6.8 s | 80 to 100% |
| WebSocket, before the rule for freezes | 1,500 | 0 | 2.7 s | 99% | 9.1 s | 95 to 99% |

**All three missed the row's bound** of 99% in every second, at 95% busy. Two of them missed it before the freeze as well, so a quiet machine must decide. A fourth run, with 2,000 players over UDP, filled its core before any limit and was cut off.
The load tester does not speak WebTransport, so that was not tried.

In the simulator, the longest waits in a minute with half of the time were 2.5 s over UDP and 0.5 s over streams, and 10 and 2.2 s if an edge died too. With a quarter they were 24 and 3 s.
With an eighth, over UDP, it dropped players, which was not traced. Those runs came before the rules for freezes and for UDP.

## Wrong guesses

- **That a short backlog would be enough.** The job that accepts callers waited 10 s for its turn, and by then the backlog was long again.
- **That the simulator checked this already.** Its test of a minute's overload bounded a wait from which the overload had been subtracted, so that bound could not fail during it.
