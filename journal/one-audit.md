# One audit client, and not two

**Problem.** `audit/promises` began as a copy of `audit/independent`, so each change of the protocol had to be made twice. The older one fell behind:
none of the last six recorded runs of its scripts `sick-hosts` and `large-cell` passed ([audit.md](audit.md)). But it still had checks that the other lacked.

**Options.** Deleting it would have lost those. Moving its scripts over unchanged would have kept two harnesses. Adding its faults to the random
scenarios would have made their earlier runs incomparable. So its scripts became seven scenarios of the one harness, where every other check applies to them too.

## Where each check went

| Its check | Now |
|---|---|
| P1 to P18, by `check-history` | The same checker, in every scenario |
| Each of those is exercised | A whole run exits with 2 if one of P1 to P19 has no case. It was required of each script |
| No host panics; SIGTERM ends a host cleanly | Q2, as before |
| The audit itself ran cleanly | The record's `troubles`, as before |
| The background load was there | New in every loaded scenario, as Q24. It asks for two clients a match before the faults, and not four during them, since these matches have 3.8 seats |
| Players were compared across edges | `strangers`, as P2 |
| The cell is whole, and matches go on, within 30 s of a fault's end | `probes.scene`, as Q1 and Q3. Elsewhere Q1 has the same 30 s for matches, and 60 s for all of `health` |
| Matches go on beside a host that stays out | `sick-hosts`, `old-disks` and `reboot`, as Q3 |
| A planned move leaves no gap above 300 ms | Q19 in `one`, as before |
| Matches are made with two hosts of three | `sick-hosts` and `old-disks`, as Q5 |
| A right request gets no final error | Q12, as before |
| Players are sent to a gateway first | `strangers`, as Q134 |
| A host that is given up is replaced within 60 s | `pairs`, `churn` and `large-cell`, as Q20 |
| A changed ticket is refused; a ticket expires, and its connection does not | `strangers`, as Q44 |
| Bad bytes get a `Bye`; a spectator cannot act; a silent stranger is dismissed | `strangers`, as Q46 |
| The API needs its key; a key does only what its scope allows | `strangers`, as Q38 |
| A wrong request gets its 4xx | `strangers`, as Q58. A key with another body was Q4 already |
| No answer from a stale copy | `pairs`: P19 at the edges, and Q6, Q7 and Q9 at the API. It always has the 75 s of `--stale-s` once |
| A live match never gets a 404; one key makes one match | Q6 and Q4, as before. `probes.ask_about` asks at the same moments |
| An ended match's status agrees with its replay | Q10, and Q112 for a cut-off, as before |
| The feed has every result and divergence | Q11 and Q114, as before |
| A revoked pass is dead; a reissued pass plays | `strangers`, as Q13 and Q80 |
| A spectator's standby fetches nothing | `strangers`, as Q51 |
| An agreed pause is granted, also as its leader is killed | `strangers`, as Q49 |
| A replay is whole and the same everywhere | Q9, as before |
| Spectators are kept behind | Q17, as before. `strangers` has the one that asks for the players' turn |
| A ticket opens only its own seat; `first_seq` is clear; no final `Bye` for a client that did no wrong | Q18, as before |
| An edge sends only the chain's next turn; a client that resends loses no input; a snapshot is what it claims | P2, P3, P4 and P15 in the client, as before |
| A cut-off comes after the turns that it kept; every client is told | Q114 and Q16, as before |
| Exactly a sealed group's live matches are cut off, with every sound turn | Q111 and Q112. That none plays on is new in `seal`, `large-cell` and `old-disks` |
| `health` fails while a host is sick, and names it | `sick-hosts`, as Q32 |
| A drain that would cost a majority is refused | `sick-hosts`, as Q103 |
| `health` passes again by itself, or after the command that it asks for, which is taken | `rot`, `large-cell`, `churn` and `old-disks`, as Q26, Q41, Q1, Q99 and Q63 |
| An ended match reaches the archive; `health` passes only once each replay has three sound copies | `rot` and `large-cell`, as Q41 and Q25 |
| A folder that may have had last copies is missed | `churn`, as Q99 |
| A group that may have lost a turn stops, and says so | `old-disks`, as Q63 |

| Its scene | Now |
|---|---|
| Fourteen single faults, a gateway's and a follower's power cut, and a power cut of all | `one`, `strangers` and `power-cuts` |
| Replicas replaced in turn, two faults close together, a lone leader, and P19's experiment with an ended match | `pairs`, which also has its plain TCP and `--plaintext` |
| Matches of 1, 20 and 60 turns a second, lies 45 s late, seats that never vouch, and one that stays away | `strangers` |
| `sick-hosts` | `sick-hosts`, `rot` and `old-disks` |
| `large-cell`, `churn` | The scenarios of those names |

**What differs.** No create or end is timed to the millisecond of a fault, since six short matches are always being made and ended.
The two hosts of `large-cell` return with their disks or without by the seed, and not both in one run. Disks are in memory unless
`--real-disk` is given, so nothing watches for slow syncs. The older audit set no late turn aside for a stall of the machine. This one does, and counts them.
