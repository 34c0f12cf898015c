# Whom a timeline blames

**The problem.** A timeline had to name the servers or the player for every stall. Where it had no evidence it guessed: the player if no server had noticed a fault,
and the servers if a leader had changed nearby. Each guess was wrong in a known case, and a client that replaced a dead one within 3 s left no finding at all.

## The decision

Each side is named only on evidence against it, and the rest is `unknown`. `timeline/cause.rs` has the rules. The simulator knows who really had trouble at each moment, and a sweep fails a run whose timeline names anyone else.

| Option | Why not, or why |
|---|---|
| Blame the edge when two of its players stall together | A house or a venue that shares a line looks the same |
| Hand a leader's knowledge of edges to the next | It cures one case, and the knowledge dies with a leader that is killed |
| **A third verdict** | A lack of evidence can no longer give a wrong answer |

Three new pieces of evidence keep that verdict from spreading:

- A leader notes a closed connection as soon as its room saves the next turn, where it waited up to 0.8 s. So a failover just afterwards does not take the blame.
- An edge tells the leader when it drains or sends a player away. The leader used to infer that from a quick return, which a player's own reconnection also gives.
- A client that lacks turns which its player has played shows that there was a gap. A later login shows that the game was restarted.

## The counts

The seeds are 88200000 to 88200999 in the default mode, on which no rule was tuned. The later run lacks the last refinements for lags and deposed leaders, and other changes had moved its runs' timing.

| | Right | Wrong | Unknown |
|---|---|---|---|
| Seats' stalls, before | 5,592 | 49 | 0 |
| Seats' stalls, after | 6,296 | 0 | 536, of which 57 were over 1.5 s |
| Findings about a seat, before | 1,277 | 165 | 0 |
| Findings about a seat, after | 1,154 | 0 | 905 |

There are more stalls afterwards, because a restarted game now leaves one. No-shows and brief reconnections are always of unknown cause.

The simulator's check is coarse. It accepts a verdict if the named side had any trouble from 5 s before the stall, so it cannot tell which side began a stall when both had trouble. Its bots have no outage of their own line, which only the stories in `findings.rs` cover.

## What fresh seeds found afterwards

The table's 0 did not last. Of about 1,350 seeds of `--all` from 91000000, four had wrong blame, of three kinds:

- In format 3, a span's lag was put down to the device, though the game was reloading. Such a lag is now of unknown cause.
- An overloaded edge lost packets for 16 s, which passed for a lossy line. A span no longer counts if an edge stalled any player in it.
- A stall on a lossy line was put down to an edge that had no fault. That run's cause was not traced. One way to it is open as `timeline-misjudges-a-stall`.

Then 1,600 seeds from 92000000 had five more:

- In two, a game was called silent while a lost edge held its hashes back. Those hashes no longer count.
- In one, the simulator did not know that a bot which vouches late is at fault.
- In two, a player was blamed under overload, once for 9 s without a connection. They are open.

With those fixes, 1,600 seeds from 94000000 had two, which were not traced: a silent game in a large match (94000134), and a lost connection in an upgrade (94000344).

At one seed in several hundred, the check would fail the fixed seeds whenever some change moved their randomness. So it fails a run only in sweeps and in the timelines' own tests.
Elsewhere it counts, and the default mode's fixed seeds must have under one wrong verdict for 200 stalls with the right cause. Before this work they had about one for 26.

## Wrong guesses

- A closed connection seemed to be evidence against the player. Clients also close one to return to their first edge, to leave an overloaded one, and to reload after another player's bad snapshot.
- A client without a world seemed to be a new one. That blamed sound players in 57 of 1,340 runs, because a game that reloads has none either.
- A stall of a second seemed too long for an unnoticed fault. An edge whose link is full loses packets without knowing, and stalled players for 2.1 s.
- A game's own word that it is behind seemed certain. Every game is behind after a burst of turns.
- The largest class of wrong answers was on nobody's list: no-shows were blamed on the player, though the edges had been down.

## A handover from a hung disk

The successor served the waiting turns, and the former leader dated the stall's end by when its own disk came back. It now ends the stall no later than the start of the handover, which can make it a few milliseconds too short.

Seed 88200821 showed a second way: a deaf leader was deposed, heard its old acknowledgements late, and began a handover, which confirmed its stall. A timeline now ends every stall at the start of a leader that had its turn.

## No verdict against a player

Three rounds of rules each left about one seed in a thousand with a player wrongly blamed, and each time the cause was new. The rules all had one form: no fault was recorded, so the player had one.
That cannot be made sound, since an edge does not know which packets its machine dropped. So the verdict is gone, with `blame`, `game_hung`, the cause `player`, and the seven rules that guarded them.

A finding now says what was measured, and `server_fault` says whether a recorded fault explains it. What is lost is a label: 56% of the findings about a seat had a named side, and those that named the player now have none.
Their evidence is still there, as loss, round trip, lag and lost connections. A lossy line gets `line_stall` more often than before, because that kind no longer accuses anybody.

The one wrong verdict against the servers had a plain cause. An edge and a leader each kept only the last turn with trouble, and counted it against any stall that was reported afterwards.
Both now keep the first turn of that spell too, and count it only if it began before the stall ended.

The simulator's check of blame now fails every run, and not only sweeps.

Fresh seeds then found one more, seed 9050 of `--mix growth`. With a failure timeout of 60 ms, a leader suspected an edge for a moment, and blamed it for a lossy line's stall 0.8 s later.
Counting a silence for only a quarter of a second after its end left another case in the same seed. A silence that is too brief to stall anybody is now forgotten.
Why sound edges are suspected about once in 3 s in that run was not traced.
