# One cell over three regions

## The problem

An independent review delayed the links between three hosts, and froze the leader. The longest gap was 172, 262 and 368 ms at round trips of 0, 12 and 30 ms, and then 1,535 ms at 70.
The same scene gave us 660, 1,572 and 712 ms in three runs, so it was a race.

## The cause

We suspected the election, since a round trip of 70 ms is longer than the 50 ms between two candidates, and a pre-vote is repeated before its answer can come. The simulator showed the same jump,
and its trace showed clean elections.

The race was at the edge. A player moves to its standby after 450 ms of silence. The standby's edge takes a leader for failing only 500 ms after a ping, so it sent the request for the seat to the dead one.
A `Hello` may make only one such request. When the new leader announced itself, the edge therefore had to send the player away. One that then dialled the dead edge waited there until its turn was 1.4 s late.
Between near hosts the new leader is known long before the player moves, so this never showed.

## What changed

The longest gap in the simulator, with 70 ms between all three:

| Change | Gap, ms |
|---|---|
| None | 1,531 |
| An edge keeps that request back while its leader has been quiet for 250 ms | 707 |
| And a host is suspected after 100 ms, or 50 ms and a round trip if that is more. It was 100 ms and a round trip | Under 700; 627 on real processes |

A steady distance does not space heartbeats out. The round trip matters only when one is lost: the next shows that, and it is resent a round trip later.

About six round trips are left: detection, the pre-vote, the vote, the leader's first entry, the edge's request, and the entry that confirms the seat. Two could go, and were kept.
Without the pre-vote, one bad link would unseat a leader. Without the confirmation, a deposed leader could give out input numbers.

| Round trips: leader to its successors, and between those | Longest gap of ten simulated runs |
|---|---|
| All 12, 30 or 50 | 252, 326, 408 |
| All 80 or 100 | 733, 866 |
| 70, 70 and 20 | 331 |
| 20, 70 and 70 | 642 |
| 70, 20 and 70 | 682 |
| 50, 60 and 100 | 779 |

So what counts is the distance between the two survivors. Above about 50 ms players move before the new leader's first turn reaches their standbys, and wait for their seats too.

## Measured

`scripts/acceptance regions` has 2,956 players and 70 ms. These are the longest gaps of three runs on eight cores of a quiet machine. The bound is 700 ms, and no promise broke.

| Cores waited, s | The leader loses power | It freezes | It is cut off from the other regions |
|---|---|---|---|
| 0.44 | 646 | 634 | **857** |
| 0.66 | 671 | 629 | **882** |
| 0.62 | 660 | 632 | **761** |

An edge that is cut off still tells its clients that it is alive, so one without a standby stays until the edge has noticed. Some probably had none because they had
just gone home after the fault before. [They now open one at once](zones.md#measured).
After that, one run with half the players, a loss of power and a cut 55 s after its end had a longest gap of 658 ms. The full row [then held](peak-load.md), in one run.
A player that has no standby can still wait longer than 700 ms when its region is cut off, since its edge takes up to 0.75 s to notice.
