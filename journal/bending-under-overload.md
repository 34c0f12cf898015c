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

## Wrong guesses

- **That a short backlog would be enough.** The job that accepts callers waited 10 s for its turn, and by then the backlog was long again.
- **That the simulator checked this already.** Its test of a minute's overload bounded a wait from which the overload had been subtracted, so that bound could not fail during it.
