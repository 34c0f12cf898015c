# Overload at the door

An overloaded UDP edge [served nobody](bugs/an-overloaded-udp-edge-served-nobody.md). The scene: three hosts share a core with 2,800 players, and for 40 s other programs leave them about half of what they used.
Each edge thread then has 3.6% of a core, and needs 10%. The players had the SDK of 0.4, which does not back off. The machine was busy, and each row is one run.

| Build, each adding to the last | Dropped | Without turns, 30 s in | Longest gap |
|---|---|---|---|
| 0.4 | 1,017 | 2,791 | 50 s |
| Turns get as long as the poll took; a short queue of callers; `Hello` first | 0, and 184 in a second run | 491 and 1,026 | 33 and 42 s |
| A socket filter; acknowledgements wait for turns; pings dated after the poll | 0 | 1,856 | 34 s |
| Players and standbys kept; short backlogs | 0 | 0 | 3.7 s |

The changes within a row were not measured apart. The third run had elections too, which the others had not.

The final build dropped nobody in seven runs over UDP. Their longest gaps were 3.7 and 4.9 s with the SDK of 0.4, and 5.7, 17.7, 4.3, 4.3 and 3.2 s with the new one. The gap of 17.7 s was not traced.
With 70% of the time, its gaps were 1.5 to 2.0 s, where 0.4 had 2.9 s in one run and collapsed in another. A freeze of 3 s at 87% busy left a gap of 7.1 s among 8,140 players.

**TLS is no better than before.** With about half of the time, two runs of each build dropped nobody, with gaps of 3.4 to 3.9 s. But one run of the new build had only 38%, and dropped 358 of 2,490 players.
In 10 s one edge then accepted a single batch of connections, all of which had waited too long. The backlog shrinks only when UDP callers are ignored, and stale connections should probably shrink it too. 0.4 was not run with so little time.

## Wrong guesses

- **That refusing a caller cheaply would be enough.** With the gate's cost gone, the thread still read 4,096 packets in every pass and welcomed nobody. Reading a packet costs 2 µs, and the callers sent more than it could read.
  So every `Init` had waited in the socket for longer than its sender would. Only the kernel can refuse for less.
- **That time for tasks is time for turns.** After a long poll every connection is owed an acknowledgement. The first flush sent 1,500 of those, which used up the slice, and the turns needed packets of their own.
- **That the players left by themselves.** The edge sent them away. A failover takes it several passes, a pass took over a second, and it waited 1.4 s for a leader.
- **That TLS did not matter.** Clients race it once UDP is silent. Accepting connections that had been given up took a quarter of the thread.

## Options not taken

- **A second socket for first packets.** Its queue would be as stale, and emptying it costs as much as reading.
- **A class of its own for new callers in the scheduler.** It would change the order of every failover. The door acts only after a thread has been behind for 500 ms, and lets a healthy thread queue as many as it answers.
- **Not counting absence while edges turn callers away.** A quitter could then buy time with a flood. Keeping a connected player's place needs no such excuse. It does not help a player whose edge has died,
  for whom a leader would need to know both that and that the other edges are full.
