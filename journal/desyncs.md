# Finding where states diverged, and playing on

## The problem

An independent review planted a bug at turn 103 of a match of three. It was flagged at turn 116. The status, the console and the replay
then held two hashes and nothing else, and the odd player went on in its wrong world until it was restarted.

## Which state

The state of the flagged turn is gone by the time of the flag.

| Option | Verdict |
|---|---|
| Each client keeps a state for every hash | A save for each report, in every match, for the few that diverge |
| A new message asks some seats to save now | They are at different turns, nothing checks the bytes, and shipped games cannot answer |
| Wait for the next regular snapshot | Up to a minute, in which a small difference spreads to every part |
| **The flag's turn also holds `SnapshotDue`** | Chosen |

Every seat then vouches for one turn, shipped games too. The vote groups the claims and is replicated, so a new leader knows whom to ask. An upload is
checked against its claim. The majority's one upload is both evidence and the snapshot to reload. Uploads were keyed by turn, and are now keyed by claim.
The cost is one more save for each player, which a liar can cause once between two regular snapshots, and for each of four postmortems.

Parts are small, so the SDK does keep them for every hash, and they are of the flagged turn itself. Every seat of a side is asked, because
one seat with the right hash could otherwise point at any part. Clients could have sent them unasked on each flag, but a liar can raise a flag in every turn,
and a change of leader would lose them.

Evidence goes straight to the archive. In the log it would be in every checkpoint, and in the status or the replay a read-only key or a player could get it.

## Reloading must give a cheat nothing

The plain design has a hole. Two of three seats forge a world in which they have won. The third is outvoted, reloads it, and gives their outcome and final
hash. The result is `agreed`, which no referee replays. So a match in which a seat was outvoted is `disagreed`, and an SDK reloads only if the flag lists
its own seat and hash. The same seat would then vouch for later forged snapshots, and carry them into a fork, so it counts as a dissenter there.

An independent review found two more holes. A flag lists only one seat's second hash, so when two of four colluders gave two hashes each, the client counted a majority where the room
saw none, and reloaded off the record. It now needs its seat in the flag's `minority`. And a player who lost in the forged world and went was a quitter of the true one, so losers
could take the winner down with them. Whoever goes after a forgery is now no quitter. With those mended the reload stays on by default: bugs are commoner than colluding majorities, and those only forfeit.

Two quick liars can be a majority of the first reports. The client waits for the vote anyway, and calls the reload off when the next flag for that turn upholds it.

Considered and not taken:

- **Barring a reloaded seat from later votes.** Its word is second-hand, but so is any joiner's. In a match of three, a second desync would then find no majority.
- **Forgiving a seat that recovers.** Tampering with the state would be free to try. The ruling says `recovered`, and leaves that to the league.
- **Reloading at once, from an older snapshot.** That mends a stray write, but leads a game with a platform's bug through that bug again.
- **Reloading in a duel, from the last snapshot that both vouched for.** Either player could freeze the other at will.

A run of disagreement has one flag. A world that went wrong again before its first report after the reload would never have been told, so the SDK leaves one report out, which begins a new run.

## Times

Seconds from the bug, with the TypeScript SDK at 10 turns a second. Each is one run of a debug build on a busy machine, with all clients in one process.

| Seats | State | The part is named | Both states are there | The seat is back in step |
|---|---|---|---|---|
| 2 | 192 bytes | 0.9 | 1.0 | Never |
| 3, of which two run the SDK of `d10dfc9b` | 276 bytes | Never | 1.2 | 4.1 |
| 3 | 4 MB | 1.5 | 2.1 | 4.5 |
| 3 | 16 MB | 2.5 | 5.1 | 5.1 |
| 160 | 100 KB | 3.0 | 6.3 | 9.0 |

The load tester took each forged snapshot for a new divergence, and missed a flag for 38 of 194 in `cheaters.toml`. Its forgers now also forge the snapshot that
their flag asks for, often in the very next turn, which is the same run of disagreement. It now expects a flag only if a true report came between two forgeries.
