# An independent review

**Problem.** The simulator and the league were written by the server's authors and share its SDK, so a
misreading of a promise could be in the server and in its checks alike. A reviewer who had written none
of it listed the promises ([docs/guarantees.md](../docs/guarantees.md)), wrote a client from the
documents alone, and recorded a cluster under load and faults:
`audit/independent`, which has since been merged into [`audit/promises`](../audit/promises/README.md).

## What is run

Five hosts, and later a gateway, carry 300 league matches (1,500 bots) and about 37 recorded ones: 1 to
60 turns a second, 2 to 8 seats, one begun at turn 36,000. The recorded ones have late and delayed
spectators, pauses, slow, flaky, restarting and flooding players, lies 45 s late, colluders and bad
uploaders. Of the 28 faults, 20 fail one machine, and 16 of those strike just as one match is created
and another ended. The rest are two pairs close together, P1's and P19's experiments twice each, and
two power cuts of all.

## Every run that finished

Runs 1 to 6 were on eight cores of a shared machine with a load average of 35 to 85. Runs 2 to 6 each
overlapped another audit.

| Run | Server | Verdict | Why |
|---|---|---|---|
| 1 | 81f5620 | failed P10, P11 | The audit's fault: it parsed a long replay on its clients' thread, and stalled them for 531 ms. That now waits for the end. It had 23 faults; five were added. |
| 2 | 81f5620 | **passed** | |
| 3 | 4fa4c41, seed 2 | **passed** | |
| 4 | 4fa4c41, seed 3, `--stale-s 75` | failed P12; a wrong `Displaced` | Findings 1 and 2. In two outages of 75 s, no host gave a stale answer. |
| 5 | 4918e64 | failed P7, P8, P10 to P13 | The machine froze: a 4 KB sync in an unrelated process took 7.3 s, a sleeper overslept by 3.4 s, and the recorder by 5.3 s. Run 4 saw the same stall. |
| 6 | 4918e64 | failed P10, P11; a drain's 300 ms | Finding 2; and a gap of 334 ms at SIGTERM, beside a disk stall of 208 ms. In the other runs, planned moves left at most 219 ms. |
| 7 | ded984b | **passed** | After the last fixes, with the cap of eight excuses, beside two league runs. P1 to P18 held, and both P19 experiments. The longest gap for one failed machine was 732 ms. |

**No run had a wrong answer:** P1 to P6, P9 and P14 to P18 held in all seven.

Run 3's cases: P1 197, P2 327,298, P3 398,293, P4 53,494, P5 53,396, P6 55,515, P7 31,866, P8 926,
P9 218,293, P10 38,213, P11 4,457, P12 157, P13 118, P14 20,928, P15 125, P16 94, P17 178, P18 37.
Its longest gaps between turns at 10 Hz: 212 ms for a kill, 519 to 537 ms for a silent machine, 758 ms
for a leader cut off from its peers alone, and 1,761 ms for a power cut of all that lasted 1,082 ms.

## Findings

1. **A `Hello` that was answered with `Bye` can still take the seat. Fixed in the protocol's page.** An
   edge that is cut off says `Unreachable`, but its request is already in the stalled link, and arrives
   when that heals. It did so in four of four tries. The page said that only *abandoned* attempts can
   displace you, so a client that followed it would have quit mid-match. The three SDKs already counted
   every attempt. The audit's client now counts as the page says, so it forgives more than it did.
2. **Spectators have little of P10's margin. Eased since: a turn that came late is held less.** On a calm stretch they got turns up to 157 ms
   after a player, about 100 ms at the median, because edges batch them; and a turn that is already late
   is held all the same. In runs 4 and 6, hitches that every player survived put spectators 256 to
   343 ms behind, against 250 ms allowed. The machine stalled at those times, for 87 to 247 ms, but the
   rest was the server's. Not holding a late turn would win most of it back, for more packets.
3. **P8 is weaker than its wording. By design, and now stated.** If two replicas are down and one
   returns, a majority is back but turns do not resume: that one cannot tell its disk from an old copy,
   which P19 forbids it to trust ([recovery.md](recovery.md)).
4. **Nothing in `scripts/test` holds P12 or P20,** or any bound in real time.
5. **Gaps in the documents. Filled.** The framing of a replay's turns; when to abandon a silent attempt;
   a start past the head; uploads that nobody asked for; that a bad uploader is forgiven by the next
   leader; what a repeated create answers; the batching of spectators' turns; the fault socket's commands.

## Does the audit bite?

Two builds had bugs planted, all but one from [`crates/testing/sim/planted`](../crates/testing/sim/planted).

| Planted | Caught by |
|---|---|
| Skipping fsync, voting after a rollback, serving an unchecked snapshot, and a spectator delay three turns short | P1 (1,611 violations), P2, P3, P15 (16), stale answers (8 of 24), the delay (4,187 of 4,413) |
| Delivering before the majority, forgetting input numbers, and repaying lost time | A forked chain within 30 s, and reused input numbers. Matches then stuck, and the run was stopped before its verdict, so P9's check was not shown to bite. |

## The browser's failover test

d6254e0 gave the visitor's match eight seats instead of three, which changed the workload of "a browser
plays beside Rust bots, outlives the leader, and ends on their hash". It is at least as strict. Its text
did not change: the same kill, the same patience, exactly 20 commands in the replay, no divergence, and
the browser's hash from every seat, which is now seven bots and not two. The one edited line is in the
reload test, and asks for eight equal hashes instead of three. Both tests passed when run for this review.

## An independent review of two changed checks

**The audit's `Displaced` (`14dfce6`, finding 1).** The old check was true to the protocol's page, and the
page was wrong: an edge cannot take back what is in a stalled link, and a room cannot order the `Hello`s of
two edges. To do so would take an attempt number in `Hello`, which was not built. The new check does forgive
more, but the reconnect is still held to P7, P8 and P10. It went too far in one way: it saved up excuses
without limit, where the Rust and TypeScript SDKs keep eight, so it could pass a server that they would
quit. It now keeps eight. That rule was tried alone; no run in the table above had it.

**The league's `everything.toml` (`b92b971`).** The old workload was wrong. Run again, it broke nothing and
gave P11 no case: in each duel with a slow seat, the other sent garbage, so nobody steady could be stalled.
No bound was loosened, and P11 got 1,182 cases. But the change **cost P15 all its cases** (4 before), unseen
because the test did not require it. The contested vote now waited for the new silent seat, and every joiner
took an older snapshot. The silent seat has moved to the ladder, which has six seats for it, and the test
also requires P15 and P16. Two runs on a busy machine held everything, with 1,266 and 1,249 cases of P11,
and 5 and 4 of P15. Duels under faults are left to `smoke.toml`.

## After the work on the burst

Four more independent passes. The first read the changes, and found the lost ending and the TLS 1.2 weakness in
[overload.md](overload.md), and six lesser faults. The second ran the audit at 462772f, which passed, and then `faults.toml` over
TLS, and workloads of its own with delayed crowds over TLS and WebSocket, which held everything. Two that overloaded one edge
thread on purpose gave no wrong answer. One broke P8, with a gap of 2.35 s, and the other found that a crowd could keep
everybody out. Both reviewers judged the changed tests and the load generator; [burst.md](burst.md) has their one reservation.

The third ran the audit again at cf0a22e, and `faults.toml` over UDP, and both passed. But the cure for the crowd had let
strangers keep players out, in two new ways. A fourth, at f8567ee, found those cured and passed the audit once more.

`evening.toml` broke P10 during its start-up when given only 12 cores, at 4ff50ab as well as later. The league's own threads
were making up hundreds of old logs at once. They now do that at the lowest priority, and it passed on the same cores. That
is a change to the load generator, not to the servers. The fourth reviewer found it as strict, and asked that it cover nothing else.

## After the TLS driver and the second path

An independent review of a69a8c2. The audit's players now shuffle their own fallback edges, since the API gives a match one order.

| Run | Result |
|---|---|
| The audit, once | P1 to P18 and both P19 experiments held. A match's players were on several edges in 231 of 369 looks. |
| `scripts/stall-paths`, and again with stalls of 1,075 to 1,290 ms | No violation, and every minute smooth. Both end in `FAILED`, for a command p99 of 205 and 792 ms: inputs have no second path. |
| 30,000 hostile connections to the TLS, WebSocket and trunk ports | No panic. Memory was level at 20 MB, and no descriptor leaked. |
| The new fuzz target `tls`, for a minute | Nothing in 49,000 runs. Three earlier stops were the target's own: it used the peer, or believed a read, after the connection's end. |
| Strangers who send empty records and key updates in turn, beside 60 matches over TLS | **P10 was broken** by two of them, with a gap of 488 ms, and by eight. It held with one, and with two that sent nothing. |

Each of those two records resets rustls's limit on the other, and `Tls::read` went on until it had a plain byte or an empty
socket. The loop before the new driver had the same shape.

The changes to the load generator and the tests hide no lateness, and loosen no limit. But separate cores are a new condition
for `burst.toml`, so its runs before and after e46061a do not compare like with like.

Each cure was then checked by someone new, who ran the audit again. **The audit passed every time, and each of the first three found another hole.**

| Commit | What a stranger could still do | Cure |
|---|---|---|
| 01b0aa6 | Break P10 with records that rustls skips during a handshake, or with empty WebSocket frames after being dismissed | 6c536b3: a bound on overhead, and the dismissed are not parsed |
| 6c536b3 | Break P10 with 100 connections to the trunk port, each just under that bound | 29d9735: 1 ms a pass for all of them |
| 29d9735 | Escape the WebSocket bound, since an error that came with a carried byte was forgotten | 14f4c0a |

Accepting and closing at the trunk port are still outside that budget. The suite tests the bounds, but does not replay these attacks.

## After the work on repair, safe restarts and the archive

An independent review of 77291ec and what followed. It listed the new promises from the documents, read the new
code for ways to break them, and gave the audit two more scripts, `sick-hosts` and `large-cell`.

| New promise | How the audit now tries it |
|---|---|
| A restart beside a dead host needs no operator | A kill, a SIGTERM and a reboot of each survivor, and a kill of both |
| An old disk never passes as current | Four kinds of backup, each started four ways; two old disks at once |
| Matches are made with two hosts of three | Beside a slow, full, undiallable or dead host; then either founder forgets the group |
| Damage to every disk is repaired | Three rounds of three flipped bits in each file of each host |
| `health` passes only when one more host can go | The copies are counted on disk the moment that it passes |
| `accept-loss` is saved, and works for two hosts | A power cut follows it, and the hosts return with and without their disks |
| A retried create makes one match; a live match gets no 404 | Both are asked while the hosts that know are away |

### Findings

Each was fixed after a test had failed for it, except the last, whose tests came with the fix.

| Finding | How it was found | Cure |
|---|---|---|
| Four hosts of seven that booted first founded a second key group, and retried creates made second matches | By reading; then 51 breaches in `large-cell` | A cell that has run before waits while two hosts are silent |
| Two hosts that had lost their whole logs followed a lagging third, if the group had ever had an accepted loss | By reading | Their doubt counts in every era |
| Two old disks that took a running host for lost went on without asking it | By reading | A lost host gets the same time to be heard after a start as any other |
| `health` passed for up to 5 s after `admin remove`, with two copies of a replay | By reading; then `large-cell` | It compares the hosts that were checked with the present ones |
| A slow edge displaced a player every 1.3 s, for ever | Simulator seed 2000157799 | After a second displacement the SDKs return to the same edge |
| An old disk revived a founding that the others had abandoned, and so went back on a vote | Simulator seed 2000113492 | Such a founding is dropped |
| A stranger's skipped TLS records held the replica thread for about 50 ms a pass | By checking a removed test; then a gap of 0.58 s | A stranger's reads are bounded in raw bytes |
| `accept-loss` of a running host that cannot be dialled got a 200, and was withdrawn at once | A reproduction from the earlier review | It is refused |
| Stored hash reports that did not decode were cut short in silence | Known | They stop the host |

One more was fixed without a test. A check of the archive could clear the mark of an object that had been stored
short of a copy while the check ran.

**A wrong guess.** The first cure for the slow edge returned to the same edge after every displacement. That made one
player 39 ms too late in `a_crowd_reconnects_to_full_edges_in_time_and_delays_nobody_else`, so it now waits for a repeat.

**What held.** No old disk passed as current, and no group founded by two hosts forked.

### Runs

All used development builds and 300 background matches, on 32 cores that other work kept at a load of 20 to 130.
No run broke P1 to P7, P9 or P13 to P18.

| Script, seed | Server | Verdict |
|---|---|---|
| `sick-hosts`, 1 | 77291ec | Passed. |
| `large-cell`, 1 | 77291ec | Failed: the second key group, and `health` after `remove`. |
| `large-cell`, 1 | 4f7bce3 with those cured | Passed. |
| `sick-hosts`, 2 | The same | Failed P8, P10 and P11, beside disk stalls of up to 608 ms. |
| `faults`, 1 | The same | Failed P10 and P11, beside disk stalls of 246 and 550 ms. |
| `sick-hosts`, 3 | e956889 | Failed P10: four spectators were 257 ms behind, once. No stall was seen at that moment. |
| `large-cell`, 3 | e956889 | Passed. |
| All three, 4 | 79b9f9b with the last two cures | Passed. |

With the planted bug "any marker proves a disk current", `sick-hosts` saw forked chains in its first experiment
with an old disk, and was stopped there.

### The tests that were changed

- The script for a commit that no leader announced had swapped its kill for a power loss. It now plays both.
- The TLS driver's test of records that carry nothing was replaced only for clients. The peer port had lost its
  bound, as above, and has a test again. The tests of paired turns and of passing players between threads went with their mechanisms.
- The rule that allows `accept-loss` when the end of the faults cuts a reboot short agrees with the table of restarts.
  Before that rule the simulator accepted every loss, so it is stricter than what it replaced.
- Two changes cost coverage, and remain. The simulator no longer calls `give-up`. It also keeps to one host that is
  lastingly out or slow, after a group with one of each had no leader for 13 s, which nobody has traced.
- The other replacements are as strict as what they replaced.

**P17 (divergence flagged) and a seat that has left.** Its reports for later turns are ignored. That agrees with the
promise if such a client counts as a spectator, whose word never counts; it can hide nothing about the turns that it played.
`check-history` knows nothing of `Left`, so a record must show that client leaving and joining again as a spectator.

### Left open

- A late `Attach` on an upstream connection that the edge has given up no longer displaces the same player
  (seed 91002001 with `--upgrade`). A connection's very first `Attach` has no epoch to know it by, so by
  reasoning that one still can. The SDKs excuse one such displacement in their first 30 s. No seed has shown it.
- Simulator seed 2000251625 flagged a late report too late, at 60 turns a second, just after the leader's segments had rotted.
  That matches the limit that the guarantees admit, but it was not traced further. Followers now
  [scan for a damaged leader](divergence.md#late-reports-and-a-damaged-leader).
- A group whose every record is gone from every disk gets a 404, as the guarantees admit.
- Of 4,500 fresh seeds at add4b35, seed 77200828 failed P7 (refusals only in failover). Five inputs of a flooding
  player were refused for a full window, and then lost. A copy sent through the standby may have overtaken them; it was not traced.

## After standbys and quick failure detection

An independent review of 54ac8da and what followed. The new promises are those of standbys, the 100 ms failure
timeout, admission, results, officials and scoped keys. The audit's `faults` script now also tries revoked passes,
spectators' standbys and narrow keys throughout its faults. With revocation unplugged, it counted 34 breaches and 100
stolen inputs. The audit's own client keeps no standby, so `workloads/standbys.toml` plays the SDK's through ten faults.

### Findings

| Finding | How it was found | State |
|---|---|---|
| A group with two healthy hosts had no leader for over 30 s, beside a third with a full disk | Simulator seed 881002944 at 1936fe4 | Fixed |
| A spectator's standby had a player's rate and priority | By reading | Fixed |
| Flipped bits at different places on three disks stopped a group | `sick-hosts` | **Open** |
| With standbys, a client keeps returning home to a lastingly slow edge | Playing every script with standbys | Open |
| A group founded by two hosts waited for its destroyed founder, and no operator was called | Simulator seed 881000813 | Open |
| One damaged disk kept a new cell from founding its key group | Five simulator seeds, such as 883000164 | Fixed in c8ae412 |
| A learner's doubt stopped a group that had two intact logs | `--officials` seed 885002967 | Fixed in 2417c13 |

**The leaderless group.** A replica voted while the only peer that it heard had a disk stalled for 11 s. It allowed its
candidate four times that, and ignored all pre-votes meanwhile. It now stops doing so when it stands again itself.

**The flipped bits.** A frame of the log has one checksum. A group's checkpoint and entries, here about 1.4 MB, are written in
one frame, and a start writes all groups in one frame of 15 MB. After three rounds of flips, one group of 32 had lost its
checkpoint on every disk. It stopped, and `health` said so. The script was left as it is, so it can fail again. The
cure is a checksum for each record, which changes the log's format.

**The slow edge.** One client connected 13 times in four minutes, against 3 times without standbys. No promise was broken.

**The destroyed founder.** The third host was cut off and never had a copy, so P19 (stale nodes wait) makes the group wait.
The simulator's rule for calling an operator seems to be at fault, but that was not traced.

### Runs

All used development builds. The audit's scripts had 300 background matches, and `standbys.toml` has 230.

| Run | At 54ac8da, on a busy machine | At c8ae412, on 12 cores |
|---|---|---|
| `faults`, seed 1 | Passed | P1 to P19 held. **Failed** one of 4,841 tries of a revoked pass. |
| `large-cell`, seed 1 | Passed | Passed |
| `sick-hosts`, seed 1 | **Failed** on the flipped bits, and ended with no verdict on its history | Passed, though nothing had cured that |
| `standbys.toml` over UDP | Passed | Passed, with a longest gap of 480 ms |
| `standbys.toml` over TLS | **Failed** P10, P11 and P12, by up to 425 ms against 250 | Passed, with a longest gap of 700 ms |

`standbys.toml` gives P1 and P16 no case. No run tried admission, results, an official's pause, WebSocket or P20.

**The late turns over TLS** all fell in two spans, in which another process on the machine saw its own syncs stall for up to 273 ms.

**The revoked pass** was tried at a host that had been cut off for 0.3 s, and so could not have heard of the order. Its standby
was sent old turns, but it was not welcomed and no input of its counted. The guarantees allow that, so the new check was wrong.
It now forbids only the turns that were saved after the order. With that change, `faults` passed once at c8ae412, with
3,821 tries. The changed check has not been run against the planted bug, and nobody else has reviewed it.

### The tests that were changed

- d811885 added an accepted loss to the script for a founding that is cut short. It now plays both versions.
- d811885 also changed which host is absent in `a_new_cell_takes_matches_though_its_third_host_never_came_up`, and a8b223f
  mends a link that is cut in a cell's first 300 ms. Both are weaker, because the promise was narrowed. The second now
  applies only to a link from an anchor.
- a8b223f let any host that was slower than 50 ms excuse a reboot that needed an operator. The simulated host now waits
  3 s for its goodbye, as a real one does.
- The scripts play without standbys, as they did before. With standbys, all passed but the one for the slow edge.
- 42055c4 moved the fault in the script for a silent edge 5 s later, with the same bounds. A player that has just joined
  may now go 10 s without a standby, and not 5.
- The other changes are as strict as what they replaced.

## After recorded membership and snapshots named by digest

An independent review made 14 runs of a release build of "Never drop a message that an edge is owed, and let a learner wait
for damaged segments to be mended". **No run found a wrong answer or lost data.** The checker compared 6.7 million copies of
turns, 1.1 million acknowledgements, 1,391 served snapshots and 448 replays. **Five runs broke promises about time.**

| Run | Transport | Result |
|---|---|---|
| `faults` | TLS | P1 to P19 held twice. The first run **failed** on an error in the recorder's own use of TLS, which was then mended. |
| `churn`, which is new | TLS | P1 to P18 held twice. The first run **failed** on the same error. |
| `large-cell` | TCP | Passed |
| `sick-hosts` | TCP | **Failed** on reboots beside a dead host, and passed with the changed check below. P1 to P18 held in both, P12 apart. |
| `faults.toml` | UDP | **Broke** P8 21 times, P10 555 times and P12 184 times. The worst turn was 721 ms behind. |
| `faults.toml` | TLS | **Broke** P10 215 times and P12 95 times. The worst turn was 379 ms behind. |
| `cheaters.toml` | UDP | **Broke** P10 270 times, P11 7 times and P12 11 times, with a bystanders' p99 of 154 ms against 130. A second run **broke** P10 5 times. |
| `cheaters.toml` | TLS | The history held. It **missed** the bystanders' p99, with 188 ms. |
| Seven hosts, with replacement, staggered boots and cheats | UDP | **Broke** P10 12 times, by up to 9 ms. |
| The same | TLS | The history held. |

The last two runs also **missed** their own bound of 2 s on the failover gap, with 13.7 and 13.8 s. Their workload cuts all
power as seven faults at one moment, and the report counts the first of those as a lone failure. That workload was not kept.
Two more runs were stopped in their first minute, because the recorder lost bytes that it had read over TLS.

**The late turns** are probably the machine's. Up to eight clusters shared its 32 cores with builds and a simulator sweep. In the
worst seconds, 50 to 90 threads were runnable and under 5% of the time was idle. Unrelated clusters that had been started together
were late in the same seconds: at 51, 58, 59 and 90 s. The second run of `cheaters.toml` had the build from before these changes beside
it, and each broke P10 at 22.9 s and at no other time. A process that only sleeps and wakes saw no stall of over 80 ms in the first
of those spans, however, and no run was made on a quiet machine. P8's breaches were late turns after a failover; the longest
failover gap in that run was 807 ms.

**A changed check.** `sick-hosts` required matches to resume after a clean reboot beside a dead host. That promise
[was withdrawn](recorded-membership.md), and the matches waited for the whole 30 s. The script now requires that nothing is
delivered until the dead host returns, and that matches then resume. Nobody else has reviewed this change.

No run tried WebSocket, two processes with one id, more than one cell, the rules for ending a match, the keys' shares or P20.

## Restarts and bursts of reports, timed against a change of leader

An independent review restarted players twice across a change of leader, and sent 4,000 reports just before one. Every promise held, and
both schedules fail on a build from before first input numbers were saved. It found two other things.

- **Making inputs wait for reports broke P7 (refusals only in failover) at low rates, with no fault at all.** The room saved 512 reports in each turn.
  An honest player that reported all 8,000 turns of a log then waited 16 s for its first input at 1 turn a second, and 8 s at 2.
  The room now saves a whole window within a second, whatever the rate. The cost is a larger record at low rates, of up to 112 KB for each seat.
- **The load tester blamed the server for a state that its own bot had spoilt.** In a duel, one seat had both `restart` and `desync`. It loaded a
  true snapshot, went wrong, and was outvoted by its opponent and its own earlier reports. A bot that has spoilt its state now reports no bad snapshot.

## The check of the promises, at 523b1cd

An independent review ran [the check of the promises](../audit/promises/README.md) with new seeds, and added nine scenarios to it. These
are all 66 runs, and each was on 523b1cd. They found two new bugs, N1 and N2. Turns forked or were lost only in `two-wiped`,
`two-old`, `unreadable-log` and `removals`, through known bugs.

The machine had 32 cores, and builds ran beside the check, which had a lowered priority. *Load* is the range of the one-minute load
average during a run. So this is weak evidence about the time limits. 887 late turns or inputs were set aside, because the witness saw
a stall long enough to explain all of the excess. **Every late turn that it did not explain was in `edge`, `reboot`, `hung-disk` or
`slow-links`,** where a match stood still during the fault behind A4, A6, S9 or D7.
A breach is put down to a known bug by its symptoms; no fix was tried to confirm that.

### The first seventeen scenarios, as they were written

| Scenario | Seed | Load | Verdict | Explained by | Late turns set aside |
|---|---|---|---|---|---|
| `lasting` | 101 | 12 to 50 | Held |  |  |
| `one` | 101 | 12 to 50 | Held |  |  |
| `sick` | 101 | 12 to 50 | **Broke** Q1 | **New:** N1 |  |
| `seven` | 101 | 28 to 72 | Held |  |  |
| `three` | 101 | 28 to 72 | Held |  |  |
| `two-wiped` | 101 | 72 to 79 | **Broke** P1, P2, P19, Q6, Q7 | A1 |  |
| `cells` | 101 | 31 to 79 | Held |  |  |
| `two-old` | 101 | 77 to 79 | **Broke** P1, P2, P19, Q6, Q7 | A1 |  |
| `stale` | 101 | 71 to 79 | Held |  |  |
| `reboot` | 101 | 58 to 78 | **Broke** P8, Q24 | A6 (a) |  |
| `edge` | 101 | 58 to 78 | **Broke** P8, P10 | A4 |  |
| `api-port` | 101 | 58 to 71 | **Broke** Q5, Q12 | A5 |  |
| `orders` | 101 | 36 to 63 | **Broke** Q14 | A2 |  |
| `reports` | 101 | 29 to 63 | **Broke** P17 | A3 |  |
| `snapshots` | 101 | 29 to 63 | **Broke** P15 | A7 |  |
| `crowd` | 101 | 29 to 59 | Held |  |  |
| `return` | 101 | 29 to 59 | Held |  | 27 |

### The new scenarios, their controls, and the check as the project keeps it

| Scenario | Seed | Load | Verdict | Explained by | Late turns set aside |
|---|---|---|---|---|---|
| `rotation` | 101 | 43 to 79 | **Broke** Q25, Q35 | K12 (Q25); L13 and L14 (Q35) |  |
| `unreadable-log` | 101 | 77 to 79 | **Broke** P1, P2, P19, Q6, Q7 | S2 |  |
| `lone-copy` | 101 | 58 to 79 | **Broke** Q1 | **New:** N1 |  |
| `slow-links` | 101 | 58 to 78 | **Broke** P8 | D7 |  |
| `rack` | 101 | 41 to 59 | **Broke** Q61 | R6 |  |
| `hung-disk` | 101 | 29 to 63 | **Broke** P7, P8, P10, Q12, Q25, Q32 | S9 (P7, P8, P10); S3 and L1 (the rest) |  |
| `read-errors` | 101 | 24 to 59 | **Broke** P13, Q1, Q25 | **New:** N2 (P13). S6 (Q1, Q25) |  |
| `removals` | 101 | 13 to 24 | **Broke** Q1, Q4, Q6, Q11 | S11 and L7 |  |
| `far` | 101 | 22 to 94 | Held |  | 12 |
| `stale`, for `doctor` | 102 | 28 to 43 | Held | All 30 doctored records were caught |  |
| `seven` | 102 | 13 to 94 | Held |  |  |
| `rack`, control | 102 | 30 to 43 | Held |  |  |
| `lone-copy`, control | 102 | 25 to 31 | Held |  |  |
| `unreadable-log`, control | 102 | 22 to 25 | Held |  |  |
| `hung-disk`, control | 102 | 17 to 43 | Held |  |  |
| `slow-links`, control | 102 | 17 to 24 | Held |  |  |
| `rotation`, control | 102 | 13 to 62 | Held |  |  |
| `read-errors`, control | 102 | 13 to 78 | Held |  |  |
| `removals`, control | 102 | 65 to 94 | Held |  |  |

### One whole run of that, four scenarios at a time

| Scenario | Seed | Load | Verdict | Explained by | Late turns set aside |
|---|---|---|---|---|---|
| `lasting` | 103 | 48 to 66 | Held |  |  |
| `sick` | 103 | 48 to 66 | Held |  |  |
| `one` | 103 | 48 to 66 | **Broke** Q14 | A2, by chance (b) |  |
| `three` | 103 | 48 to 66 | Held |  |  |
| `two-wiped` | 103 | 57 to 61 | **Broke** P1, P2, P19, Q7 | A1 |  |
| `stale` | 103 | 48 to 61 | Held |  |  |
| `two-old` | 103 | 42 to 57 | **Broke** P1, P2, P19, Q6, Q7 | A1 |  |
| `reboot` | 103 | 26 to 48 | **Broke** P8 | A6 |  |
| `edge` | 103 | 26 to 42 | **Broke** P8, P10 | A4 |  |
| `cells` | 103 | 26 to 66 | Held |  |  |
| `seven` | 103 | 26 to 66 | Held |  |  |
| `api-port` | 103 | 37 to 67 | **Broke** Q5, Q12 | A5 |  |
| `orders` | 103 | 37 to 67 | **Broke** Q14 | A2 | 28 |
| `snapshots` | 103 | 66 to 74 | **Broke** P15 | A7 |  |
| `crowd` | 103 | 67 to 74 | Held |  |  |
| `reports` | 103 | 66 to 81 | **Broke** P17 | A3 |  |
| `unreadable-log` | 103 | 81 to 84 | **Broke** P1, P2, P19, Q7 | S2 |  |
| `return` | 103 | 66 to 86 | Held |  | 153 |
| `hung-disk` | 103 | 70 to 100 | **Broke** P7, P8, P10, Q12, Q25, Q32 | S9 (P7, P8, P10); S3 and L1 (the rest) | 353 |
| `removals` | 103 | 84 to 100 | **Broke** Q1, Q4, Q6, Q11 | S11 and L7 |  |
| `rack` | 103 | 95 to 99 | **Broke** Q61 | R6 |  |
| `lone-copy` | 103 | 84 to 100 | **Broke** Q1 | **New:** N1 | 42 |
| `read-errors` | 103 | 73 to 107 | **Broke** P13, Q1, Q25 | **New:** N2 (P13). S6 (Q1, Q25) | 71 |
| `rotation` | 103 | 80 to 107 | **Broke** Q25, Q35 | K12 (Q25); L13 and L14 (Q35) | 4 |
| `slow-links` | 103 | 67 to 107 | **Broke** P8, Q30 | D7 (P8); the recorder (Q30) (c) |  |
| `far` | 103 | 67 to 107 | Held |  | 19 |

### After the change to the recorder's client (c)

| Scenario | Seed | Load | Verdict | Explained by | Late turns set aside |
|---|---|---|---|---|---|
| `slow-links`, control | 103 | 57 to 123 | Held |  |  |
| `slow-links` | 103 | 57 to 158 | **Broke** P8 | D7 |  |
| `stale` | 104 | 57 to 158 | Held |  |  |
| `far` | 104 | 57 to 158 | Held |  | 178 |

- (a) Q24 broke because the load tester gave up on three replays. They were in two of the groups that stood still for 30 s.
- (b) A pause was sent as host 2 went mute, and was answered with 200, as were its retry and the resume that followed. About a second after the
  resume, once the host was heard again, the match paused with no new order.
- (c) Two new matches never started while the hosts were 0.8 s apart, because their players kept displacing themselves. The recorder's client
  lacked a rule of [the protocol](../docs/protocol.md#9-failover): after a second displacement, dial the same edge and race no other. It now keeps
  that rule, in the two scenarios that have a delay line. No check, limit or seed was changed, and somebody else has compared the change with the protocol.

### N1. A torn batch that was never copied fails `health` and the feed until an operator deletes it

- **Broken:** Q1. One machine's fault needs an operator, though nothing was lost.
- **It takes** a host that has written a batch of the feed to its own folder and cannot copy it, as while its API's port is cut. It is then
  killed, and that file is damaged.
- **It shows** as `Host 1 has damaged files in its archive, not yet replaced: 2`, for the two minutes that were watched and through a restart.
  In `lone-copy`, `GET /v1/feed` also answers 503 in place of every empty page, so a backend never learns that it has caught up. Results still come.
- **Reproduced** by `audit/promises/run lone-copy`, in 2 of 2 runs. Its control leaves the file whole, and held. It was first met by chance, in `sick`
  with seed 101, where the feed went on answering.
- **Cause,** by reading: a batch whose copying failed stays in the folder, and its events are written again under another name. Nobody ever writes that
  name again, so `Archive::replace` looks for a good copy for ever, and `fetch_batch` takes the file for a part of the feed that is out of reach.

### N2. A leader that cannot read its segments keeps its matches, and late joiners get no turns

- **Broken:** P13, and the runbook's "A host that runs but does not work well costs only itself".
- **It takes** one host whose reads under `data/segments` give EIO, those of repaired copies too, while its log works. The other two replicas are sound.
- **It shows** as a joiner that gets `Overloaded`, "this edge has made no progress for the client", from one edge after another. It was still without
  its turns when the fault ended, after 12 s. A longer fault was not tried.
- **Reproduced** by `audit/promises/run read-errors`, in 2 of 2 runs, with four joiners and with one. Its control kills the host instead, and held.
- **Cause,** inferred: old turns are served only from the leader's disk. A failed read starts a repair, but does not count the host as degraded, so
  it hands nothing over. S9 and S14 are the same gap for writes.

## The check of the promises, at 4eaf29a

An independent review repeated [the check](../audit/promises/README.md) after the first fixes. These are all 34 runs: 32 on 4eaf29a, and two on
523b1cd for comparison. No turn forked or was lost, and no answer was wrong. They found one new bug, N3, which came with the fixes.
`two-wiped`, `two-old`, `unreadable-log`, `orders`, `reports`, `snapshots`, `removals`, `rack`, `rotation` and `slow-links` broke at 523b1cd, and
now hold, unchanged. The first three end while the groups stand still, so they do not try `accept-damage`.

The machine had 32 cores, builds ran beside the check, and *Load* is as above. **These runs are no evidence that the time limits hold.** The whole run
set aside 9,112 late turns or inputs, and the witness explained even real gaps of 7.6 s (d). The late turns that it did not explain were in
`edge` and `hung-disk`, during the faults behind A4 and S9. A breach is put down to a known bug by its symptoms.

### One whole run, five scenarios at a time

| Scenario | Seed | Load | Verdict | Explained by | Late turns set aside |
|---|---|---|---|---|---|
| `sick` | 201 | 120 to 158 | **Broke** P10 | The recorder (a) | 1726 |
| `lasting` | 201 | 120 to 158 | Held |  | 25 |
| `one` | 201 | 120 to 158 | **Broke** P10, P13 | The recorder (a) | 2239 |
| `two-wiped` | 201 | 119 to 124 | Held |  |  |
| `three` | 201 | 118 to 158 | **Broke** P7, Q1 | Probably N1 (Q1) (b). The recorder (P7) (c) | 402 |
| `two-old` | 201 | 115 to 119 | Held |  |  |
| `seven` | 201 | 111 to 158 | Held |  | 498 |
| `stale` | 201 | 109 to 129 | Held |  | 3 |
| `api-port` | 201 | 104 to 111 | **Broke** Q5, Q12 | A5 | 204 |
| `edge` | 201 | 104 to 114 | **Broke** P10 | A4 (d) | 62 |
| `reboot` | 201 | 104 to 117 | **Broke** P8 | A6 |  |
| `orders` | 201 | 104 to 136 | Held |  |  |
| `cells` | 201 | 104 to 138 | Held |  |  |
| `snapshots` | 201 | 113 to 144 | Held |  | 11 |
| `crowd` | 201 | 110 to 144 | **Broke** P10, Q12, Q22 | **New:** N3 (Q22). A right refusal (Q12) (e). The recorder (P10) (a) | 1023 |
| `unreadable-log` | 201 | 106 to 110 | Held |  |  |
| `reports` | 201 | 98 to 144 | Held |  |  |
| `return` | 201 | 92 to 144 | **Broke** P10 | The recorder (a) | 2097 |
| `hung-disk` | 201 | 88 to 144 | **Broke** P7, P8, P10, P11, Q12, Q25, Q32 | S9 (P7, P8, P10, P11); S3 and L1 (the rest) | 666 |
| `rack` | 201 | 88 to 94 | Held |  |  |
| `removals` | 201 | 81 to 95 | Held |  |  |
| `read-errors` | 201 | 81 to 114 | **Broke** P13 | N2 | 84 |
| `lone-copy` | 201 | 80 to 104 | **Broke** Q1 | N1 | 72 |
| `rotation` | 201 | 79 to 94 | Held |  |  |
| `slow-links` | 201 | 72 to 83 | Held |  |  |
| `far` | 201 | 54 to 91 | Held |  |  |

### Another seed, and `crowd` on both builds side by side

| Scenario | Seed | Load | Verdict | Explained by | Late turns set aside |
|---|---|---|---|---|---|
| `cells` | 202 | 54 to 228 | **Broke** Q12 | A right refusal (e) |  |
| `one` | 202 | 54 to 228 | **Broke** P10, P13 | The recorder (a) | 3026 |
| `seven` | 202 | 54 to 228 | Held |  | 53 |
| `three` | 202 | 64 to 228 | Held |  | 146 |
| `crowd`, at 523b1cd | 201 | 70 to 85 | Held |  |  |
| `crowd` | 201 | 63 to 85 | Held |  |  |
| `crowd`, at 523b1cd | 202 | 79 to 228 | **Broke** P10 | The recorder (a) | 2962 |
| `crowd` | 202 | 79 to 228 | **Broke** Q22 | **New:** N3 | 2588 |

- (a) A short match had too few turns (P10), or a joiner was late (P13), and the checker sets neither aside. Each such match took 3 to 22 s to get its first
  turn. The recorder, which plays the clients, was itself stalled for over 85% of that time, and of each joiner's 10 s.
- (b) One damaged file of a host's archive was not replaced in 60 s. The log does not say which. Three of the five that were damaged were batches of the feed.
- (c) A sloppy player sent an input that it never sends again, 12 ms before it moved to another edge. It moved with no fault in force, after turns had come late.
- (d) The witness set aside 37 breaches of P8 here, among them A4's gaps of 4 to 7.6 s.
- (e) A slow retry of a pause or a resume was overtaken by the opposite order, and got a 409. That is A2's fix, and [the API](../docs/backend/api.md) now says so,
  but the check of Q12 allowed no such answer. The verdicts above are those of the unchanged check. Both records pass Q12 if it allows that 409
  only where the opposite order may have taken effect during the call.

### N3. A crowd at the API shuts another key out sooner than it did

- **Broken:** Q22.
- **It takes** `crowd` on a machine that is short of cores. The API's thread has a lowered priority, so the witness does not watch it.
- **It shows** as 503s for a key that is not the crowd's, with no fault in force: 18 in one run and 44 in another. The nodes' calls to each other fail with
  `keep-alive timed out`.
- **Reproduced** in 2 of 3 runs, at loads over 100. Side by side, 523b1cd kept Q22 in both of its runs. That key's median wait was 0.4 and 2.0 s
  there, and 1.0 and 5.3 s at 4eaf29a. Two pairs are a small sample.
- **Cause:** not isolated. Both the API's HTTP server and the way in which nodes prove themselves to it have changed.

## The check of the promises, at d756756

An independent review repeated [the check](../audit/promises/README.md) after the later fixes. These are all 30 runs: 29 on d756756, and one on
523b1cd for comparison. No turn forked or was lost, and no answer was wrong. Of the 26 scenarios, 24 held. There are two new bugs, N4 and N5.
Both make turns late. N4 shows at 523b1cd too, and N5 seems as old. `api-port`, `edge`, `hung-disk`, `read-errors` and `lone-copy`
broke at 4eaf29a, and now hold. `crowd` held too, but **that does not clear N3**, which has shown only at loads over 100.

The machine had 32 cores, builds ran beside the check, and *Load* is as above. The whole run set aside 1,244 late turns, which were not
counted by scenario, so it is weak evidence that the time limits hold.

### One whole run, six scenarios at a time

| Scenario | Seed | Load | Verdict | Explained by |
|---|---|---|---|---|
| `one` | 301 | 35 to 125 | Held |  |
| `sick` | 301 | 35 to 125 | Held |  |
| `lasting` | 301 | 35 to 125 | Held |  |
| `three` | 301 | 35 to 125 | Held |  |
| `seven` | 301 | 35 to 125 | Held |  |
| `cells` | 301 | 35 to 125 | Held |  |
| `stale` | 301 | 50 to 85 | Held |  |
| `two-wiped` | 301 | 69 to 85 | Held |  |
| `two-old` | 301 | 63 to 76 | Held |  |
| `reboot` | 301 | 34 to 76 | **Broke** P8 | A6 |
| `edge` | 301 | 34 to 69 | Held |  |
| `api-port` | 301 | 44 to 66 | Held |  |
| `orders` | 301 | 33 to 63 | Held |  |
| `reports` | 301 | 33 to 55 | Held |  |
| `snapshots` | 301 | 28 to 50 | Held |  |
| `return` | 301 | 20 to 47 | Held |  |
| `crowd` | 301 | 27 to 43 | Held |  |
| `hung-disk` | 301 | 19 to 43 | Held |  |
| `read-errors` | 301 | 17 to 43 | Held |  |
| `unreadable-log` | 301 | 30 to 39 | Held |  |
| `lone-copy` | 301 | 24 to 32 | Held |  |
| `removals` | 301 | 17 to 28 | Held |  |
| `rack` | 301 | 22 to 27 | Held |  |
| `rotation` | 301 | 16 to 24 | Held |  |
| `far` | 301 | 13 to 47 | **Broke** P8 | **New:** N5 |
| `slow-links` | 301 | 16 to 23 | Held |  |

### The runs for N4

| Scenario | Seed | Load | Verdict | Explained by |
|---|---|---|---|---|
| `sick` (a) | 7311 | 35 to 125 | Held, with 584 late turns set aside |  |
| `cut-edges` (b) | 301 | 37 to 70 | **Broke** P8 | **New:** N4 |
| `cut-edges`, with one such edge fewer (c) | 301 | 37 to 70 | **Broke** P8 | N4 |
| `cut-edges`, at 523b1cd | 301 | 70 to 125 | **Broke** P8 | N4 |

- (a) An author's run with this seed broke P8 at cb8b011, at a load of 50 to 100. N4 was traced in its record. That the seed held here clears nothing.
- (b) A scenario written for N4, which the check now keeps. It has five hosts and a gateway. Twice, a leader loses its links to three hosts for 6 s, and
  keeps one follower. A player is at one of the three, and the other two come next in its list.
- (c) This was meant as the control, and did not hold. Its gaps were 1.2 and 1.3 s, but they ended 2.7 s after the cut, and the check allows 2 s from a fault's start.

### N4. Each edge that is cut off from a live leader holds a client for another 1.2 s

- **Broken:** P8, though other edges reach the leader and the match never stops.
- **It takes** a leader that keeps its majority but loses its links to three edges, and a client that tries those in a row.
- **It shows** as `Unreachable`, "this edge hears from no leader of the match", from each in turn. In `sick` the gap was 2,543 ms. The witness saw about 0.25 s
  of stalls in it, and each wait had the timer's length, so the machine did not cause it.
- **Reproduced** by `cut-edges` in 4 of 4 cuts: 2.4 and 2.5 s at d756756, and 2.6 and 2.5 s at 523b1cd.
- **Cause,** by reading: `visit_conn` counts `LEADERLESS_FOR_MAX` from each client's arrival, even if the edge lost that leader long before. It says `Alive` meanwhile,
  and [the protocol](../docs/protocol.md#9-failover) lets a client wait, since "other edges would wait for the same leader". Both SDKs wait too.

### N5. A group is handed back to a host that an edge cannot hear

- **Broken:** P8 as the check judges it. The gap was under 2 s, but it ended more than 2 s after the fault began.
- **It takes** a host that has just returned, and that loses its path to one edge before it gets its groups back.
- **It shows** as no turns at that edge from 1.8 s after the cut, and none relayed. A spectator had waited 1.1 s when it left. A player was dismissed and had a new
  `Welcome` after 1.6 s, and its standby hid the gap. The witness saw no stall.
- **Seen** once, in `far` with seed 301, and not repeated.
- **Cause,** inferred: the matches' leader changed to the returned host during the cut. A leader hands back without asking whether the edges can hear its successor.

## Three scenarios, at d16fe9e

An independent review ran these after the last change to the server, one at a time. No late turn was set aside.

| Scenario | Seed | Load | Verdict |
|---|---|---|---|
| `edge` | 401 | 28 to 36 | Held |
| `one` | 401 | 9 to 33 | Held |
| `three` | 401 | 3 to 12 | Held, though P8 was not exercised |

## The check of the promises, at fb4eb1e

An independent review repeated [the check](../audit/promises/README.md) with new seeds, added eight scenarios to it, and added
[30 promises](../audit/promises/LIST.md#promises-added-at-fb4eb1e) to its list. These are all 86 runs: 66 on fb4eb1e, 12 on 73b8399, and 8 on
523b1cd for comparison. On the two newer builds no turn forked or was lost. There are two new bugs: N6, which is a wrong answer, and N7.

The machine had 32 cores, builds ran beside the check, the check ran at a lowered priority, and *Load* is as above. So these runs are weak evidence
that the time limits hold. N5 did not show.

### One whole run, three scenarios at a time

| Scenario | Seed | Load | Verdict | Explained by | Late turns set aside |
|---|---|---|---|---|---|
| `lasting` | 411 | 42 to 81 | Held |  |  |
| `sick` | 411 | 42 to 81 | Held |  | 2 |
| `one` | 411 | 42 to 81 | Held |  | 18 |
| `three` | 411 | 68 to 107 | Held |  | 3 |
| `cells` | 411 | 68 to 107 | **Broke** Q12 | **New:** N6 |  |
| `seven` | 411 | 68 to 107 | **Broke** Q12 | **New:** N6 | 79 |
| `two-wiped` | 411 | 69 to 76 | Held |  |  |
| `two-old` | 411 | 69 to 72 | Held |  |  |
| `stale` | 411 | 61 to 76 | Held |  |  |
| `api-port` | 411 | 55 to 65 | Held |  |  |
| `reboot` | 411 | 52 to 72 | **Broke** P8 | A6 |  |
| `edge` | 411 | 52 to 72 | Held |  |  |
| `orders` | 411 | 48 to 67 | Held |  |  |
| `snapshots` | 411 | 48 to 72 | Held |  |  |
| `reports` | 411 | 48 to 72 | Held |  |  |
| `crowd` | 411 | 68 to 86 | Held |  | 42 |
| `return` | 411 | 60 to 86 | Held |  | 54 |
| `unreadable-log` | 411 | 76 to 81 | Held |  |  |
| `hung-disk` | 411 | 68 to 86 | Held |  | 24 |
| `lone-copy` | 411 | 71 to 81 | Held |  |  |
| `rack` | 411 | 70 to 75 | Held |  |  |
| `removals` | 411 | 70 to 81 | Held |  |  |
| `read-errors` | 411 | 66 to 81 | Held |  | 21 |
| `slow-links` | 411 | 62 to 71 | Held |  |  |
| `rotation` | 411 | 62 to 72 | Held |  |  |
| `cut-edges` | 411 | 55 to 66 | **Broke** P8 | N4 |  |
| `far` | 411 | 39 to 72 | Held |  |  |

### The check as it was first written, with its 17 scenarios

| Scenario | Seed | Load | Verdict | Explained by | Late turns set aside |
|---|---|---|---|---|---|
| `lasting` | 412 | 38 to 69 | **Broke** Q12 | A right refusal (a) |  |
| `sick` | 412 | 38 to 69 | Held |  | 188 |
| `one` | 412 | 38 to 69 | Held |  | 40 |
| `cells` | 412 | 54 to 76 | Held |  |  |
| `three` | 412 | 54 to 76 | Held |  |  |
| `seven` | 412 | 54 to 76 | **Broke** P17 | The recorder (b) |  |
| `two-wiped` | 412 | 59 to 61 | Held |  |  |
| `stale` | 412 | 54 to 61 | Held |  |  |
| `two-old` | 412 | 59 to 61 | Held |  |  |
| `api-port` | 412 | 53 to 61 | Held |  |  |
| `edge` | 412 | 47 to 61 | Held |  |  |
| `reboot` | 412 | 47 to 61 | **Broke** P8 | A6 |  |
| `orders` | 412 | 47 to 57 | Held |  |  |
| `snapshots` | 412 | 47 to 78 | Held |  |  |
| `reports` | 412 | 47 to 78 | Held |  |  |
| `return` | 412 | 54 to 96 | Held |  | 914 |
| `crowd` | 412 | 76 to 96 | Held |  | 514 |

### The new scenarios, and `reports` after the change to the recorder's client (b)

| Scenario | Seed | Load | Verdict | Explained by | Late turns set aside |
|---|---|---|---|---|---|
| `full-disks` | 421 | 69 to 96 | Held |  |  |
| `full-disks` | 422 | 39 to 51 | Held |  |  |
| `move-archive` | 421 | 68 to 107 | Held |  | 526 |
| `move-archive` | 422 | 38 to 64 | Held |  |  |
| `move-host` | 421 | 48 to 72 | **Broke** Q1 | **New:** N7 |  |
| `move-host`, control | 421 | 48 to 67 | Held |  |  |
| `names` | 421 | 78 to 96 | **Could not run** | A mistake in the new name server |  |
| `names` | 421 | 61 to 80 | Held |  |  |
| `names` | 422 | 38 to 69 | Held |  |  |
| `reports` | 425 | 66 to 96 | Held |  | 1 |
| `retire` | 421 | 68 to 107 | Held |  |  |
| `retire` | 422 | 48 to 67 | Held |  |  |
| `stormy-moves` | 421 | 66 to 81 | Held |  |  |
| `stormy-moves` | 422 | 71 to 81 | Held |  |  |
| `stormy-moves` | 423 | 39 to 56 | Held |  |  |
| `stormy-moves` | 424 | 58 to 69 | **Broke** Q12 | N6 |  |
| `twins` | 421 | 48 to 96 | **Broke** P3, P8, P10, P11, P13, P18, Q1, Q11, Q16 | **New:** N7 (c) |  |
| `twins`, control | 421 | 48 to 83 | Held |  |  |
| `wrong-disks` | 421 | 68 to 97 | Held |  |  |
| `wrong-disks` | 422 | 55 to 67 | Held |  |  |
| `wrong-disks` | 423 | 60 to 69 | Held |  |  |

### The same at 523b1cd, to show that they can fail

| Scenario | Seed | Load | Verdict | Explained by | Late turns set aside |
|---|---|---|---|---|---|
| `full-disks` | 421 | 75 to 96 | Held |  |  |
| `move-archive` | 421 | 49 to 93 | **Broke** Q4, Q6, Q66 | A host on another archive denied matches | 34 |
| `move-host` | 421 | 47 to 61 | **Broke** Q1 | N7 |  |
| `names` | 421 | 47 to 78 | **Could not run** | D2: it broke Q1, Q5 and Q67, and ran out of time |  |
| `reports` | 425 | 53 to 67 | **Broke** P17 | A3 |  |
| `retire` | 421 | 54 to 76 | **Broke** Q65 | It has no `close-cell`, so this shows little |  |
| `twins` | 421 | 49 to 96 | **Broke** P3, P8, P13, P18, Q1, Q11, Q16 | N7 |  |
| `wrong-disks` | 421 | 47 to 76 | **Broke** P1, P2, P3, P4, P11, P13, P14, P18, P19, Q1, Q4, Q6, Q7, Q8, Q9, Q10, Q11, Q14, Q16, Q18, Q63 | A1 |  |

`full-disks` has thus not been seen to fail. `stormy-moves` was not run there. `doctor` was run last, on fb4eb1e with seed 432 and at a
similar load. Its record held, and the checker missed none of the alterations.

### Twelve scenarios at 73b8399, which has a fix for N6

| Scenario | Seed | Load | Verdict | Explained by | Late turns set aside |
|---|---|---|---|---|---|
| `cells` | 431 | 53 to 77 | Held |  |  |
| `edge` | 431 | 77 to 96 | Held |  |  |
| `far` | 431 | 47 to 86 | Held |  |  |
| `hung-disk` | 431 | 55 to 96 | Held |  |  |
| `lasting` | 431 | 47 to 69 | Held |  |  |
| `one` | 431 | 47 to 74 | Held |  |  |
| `orders` | 431 | 77 to 96 | Held |  |  |
| `return` | 431 | 55 to 113 | Held |  | 246 |
| `seven` | 431 | 53 to 77 | **Broke** Q24 | The load tester (d) |  |
| `sick` | 431 | 55 to 113 | Held |  | 6 |
| `stormy-moves` | 431 | 77 to 113 | Held |  |  |
| `three` | 431 | 53 to 77 | Held |  |  |

- (a) A slow resume was overtaken by the next pause, and got the 409 that the API now documents. That version of the check allows no such answer.
- (b) A lie about turn 460 was never flagged, because no leader ever got it. It was sent into a cut, sent again 19 s later on a connection that was displaced
  in the same millisecond, and not sent a third time. The inputs beside it were saved only after their third sending. The recorder's client counted
  [the protocol's 3 s](../docs/protocol.md#9-failover) from a report's first sending. It now counts from the last. No check, limit or seed was changed,
  and `reports` still catches A3. The change has yet to be checked by somebody else.
- (c) Everything but Q1 follows from the matches that then stood still for good: P18, for one, is "no replay was fetched". That run's script differed from today's only in its control.
- (d) The load tester asked a host that was dead for good for one replay, and says that it got no answer. By reading, it waits 30 s for that connection, and its
  own 35 s were then over. The record does not show whether a living host would have served it.

Two promises that no test holds were tried once by hand, and held. Three hosts founded a cell through an etcd that asks for certificates, and a fourth that had none was
kept out (Q89). Connections to the peer ports bore DSCP 20 or no mark, and those to the API and etcd bore none (Q90).

### N6. An official's order gets a 409 for its own retry, even when it was the one carried out

- **Broken:** Q12, and [the promise](../docs/backend/officials.md) that an order which gets this 409 has had no effect.
- **It takes** a pause or a resume that is slow in a failover, and a caller that retries it at another node. No opposite order is needed.
- **It shows** as "another order came first". In `cells`, two calls to resume took `pause_orders` from 1 to 3. The retry got a 200 with the count of 3, so the call
  that got the 409 was the one that had resumed the match.
- **Seen** in `cells` and `seven` with seed 411, and in `stormy-moves` with 424. None of the twelve runs at 73b8399 had it.
- **Cause,** by reading: a room took a node's resent order for a repeat only if the count had risen by exactly one, but every identical order raises it too.

### N7. A host that is moved to another address is never dialled again

- **Broken:** Q1, and the runbook's "To move a node to another machine, stop it and start it there with the same `id`".
- **It takes** a host that the others' `peer` lists name, as the runbook's own settings do.
- **It shows** as `Host 1 can dial out, but host(s) 2, 3 cannot reach it`, with advice to check an `--advertise` that is right. Its groups stay short of a replica.
  Once a second host had moved, every match stood still for good.
- **Reproduced** by `audit/promises/run move-host` and by `twins`, in 4 of 4 runs, two of them at 523b1cd. Their controls restart the other nodes with mended lists, and held.
- **Cause:** `Peer::to_dial` always prefers a `peer` flag's address to the one that the id's present holder advertises. The others' logs show them dialling the old one a minute later.

## The check of the promises, at 97411752 and 4ff40b4f

An independent review repeated [the check](../audit/promises/README.md), unchanged, with new seeds. These are all 59 runs. No turn forked or was lost, and no answer
was wrong. Besides A6, two bugs break P8: N4 is only half fixed, and its fix has caused N8.

97411752 does not compile, so its binary was built with the one missing import, which 4ff40b4f has. The machine had 32 cores, builds ran beside the check
until the last runs, and *Load* is as above. A busy machine hides late turns: both bugs first counted when it was quiet.

### One whole run at 97411752, six scenarios at a time

| Scenario | Seed | Load | Verdict | Explained by | Late turns set aside |
|---|---|---|---|---|---|
| `api-port` | 501 | 152 to 193 | Held |  |  |
| `cells` | 501 | 50 to 108 | Held |  |  |
| `crowd` | 501 | 65 to 96 | Held |  | 71 |
| `cut-edges` | 501 | 77 to 92 | Held | But see N4 | 105 |
| `edge` | 501 | 118 to 193 | Held |  | 5 |
| `far` | 501 | 77 to 208 | **Broke** P10, P11, P17 | The recorder (b) | 1300 |
| `full-disks` | 501 | 64 to 96 | Held |  |  |
| `hung-disk` | 501 | 77 to 196 | Held |  | 182 |
| `lasting` | 501 | 50 to 108 | Held |  |  |
| `lone-copy` | 501 | 106 to 153 | Held |  |  |
| `move-archive` | 501 | 95 to 208 | Held |  | 26 |
| `move-host` | 501 | 77 to 95 | Held |  |  |
| `names` | 501 | 64 to 95 | Held |  | 48 |
| `one` | 501 | 50 to 108 | Held |  | 596 |
| `orders` | 501 | 94 to 187 | Held |  |  |
| `rack` | 501 | 70 to 121 | Held |  |  |
| `read-errors` | 501 | 92 to 208 | Held |  | 486 |
| `reboot` | 501 | 77 to 101 | **Broke** P8, Q24 | A6 (a) |  |
| `removals` | 501 | 64 to 152 | Held |  |  |
| `reports` | 501 | 64 to 184 | Held |  |  |
| `retire` | 501 | 95 to 208 | Held |  | 10 |
| `return` | 501 | 64 to 96 | **Broke** P10 | The recorder (c) | 426 |
| `rotation` | 501 | 64 to 113 | Held |  |  |
| `seven` | 501 | 50 to 108 | Held |  | 132 |
| `sick` | 501 | 50 to 108 | Held |  | 107 |
| `slow-links` | 501 | 64 to 100 | Held |  |  |
| `snapshots` | 501 | 64 to 170 | Held |  |  |
| `stale` | 501 | 154 to 208 | Held |  |  |
| `stormy-moves` | 501 | 77 to 102 | Held |  | 2 |
| `three` | 501 | 50 to 108 | Held |  | 48 |
| `twins` | 501 | 77 to 92 | Held |  |  |
| `two-old` | 501 | 177 to 201 | Held |  |  |
| `two-wiped` | 501 | 188 to 208 | Held |  |  |
| `unreadable-log` | 501 | 144 to 161 | Held |  |  |
| `wrong-disks` | 501 | 92 to 173 | Held |  | 1 |

- (a) Q24 broke because the load tester gave up on five replays. They were in four groups that stood still until its time was up.
- (b) Six new matches took 8 to 25 s to get a first turn. The recorder was stalled for 62 to 80% of that time, and its clients kept displacing themselves.
  Two lies were sent twice on connections that were being displaced, and were flagged two turns after their third sending. The check of P17 that needs no clock held.
  **One thing is not explained:** with no fault in force, a gateway told 20 clients that it was cut off from its cell, while the other nodes served on. Its log says
  nothing. The witness saw stalls for 90% of those seconds, so it may have been starved.
- (c) One short match took 3.3 s to get its first turn, and the recorder was stalled for 3.0 s of that. It then kept the rate.

### Fourteen scenarios at 4ff40b4f, and three more seeds of the two that broke

| Scenario | Seed | Load | Verdict | Explained by | Late turns set aside |
|---|---|---|---|---|---|
| `cells` | 502 | 14 to 49 | Held |  |  |
| `cut-edges` | 502 | 17 to 23 | **Broke** P8 | N4 |  |
| `cut-edges` | 503 | 7 to 37 | **Broke** P8 | N4 |  |
| `cut-edges` | 504 | 7 to 37 | **Broke** P8 | N4 |  |
| `cut-edges` | 505 | 7 to 37 | **Broke** P8 | N4 |  |
| `doctor` | 502 | 4 to 18 | Held |  |  |
| `edge` | 502 | 17 to 26 | **Broke** P8 | **New:** N8 |  |
| `edge` | 503 | 7 to 37 | **Broke** P8 | **New:** N8 |  |
| `edge` | 504 | 7 to 37 | Held |  |  |
| `edge` | 505 | 7 to 37 | **Broke** P8 | **New:** N8 |  |
| `far` | 502 | 37 to 86 | Held |  |  |
| `lasting` | 502 | 43 to 86 | Held |  |  |
| `one` | 502 | 16 to 47 | Held |  |  |
| `reports` | 502 | 19 to 39 | Held |  |  |
| `seven` | 502 | 36 to 86 | Held |  |  |
| `sick` | 502 | 43 to 86 | Held |  |  |
| `three` | 502 | 37 to 86 | Held |  |  |
| `twins` | 502 | 22 to 39 | Held |  |  |
| `two-old` | 502 | 17 to 20 | Held |  |  |
| `two-wiped` | 502 | 12 to 18 | Held |  |  |
| `wrong-disks` | 502 | 25 to 39 | Held |  |  |

`doctor`'s record held, and the checker missed none of its alterations.

### `edge` at 73b8399, before the fix for N4

| Scenario | Seed | Load | Verdict | Explained by | Late turns set aside |
|---|---|---|---|---|---|
| `edge` | 502 | 27 to 32 | Held |  |  |
| `edge` | 503 | 27 to 32 | Held |  |  |
| `edge` | 505 | 26 to 32 | Held |  |  |

### N4 again. Each cut-off edge still holds a client for 1.2 s, if it was also cut off in the last 30 s

- **Broken:** P8. A player waits 2.4 to 2.5 s for a turn.
- **It takes** a leader that loses the same edges twice. In the first cut each edge refuses the player at once, as [the fix](bugs/each-cut-off-edge-holds-a-client-afresh.md) intends.
- **Reproduced** by `audit/promises/run cut-edges`, in 4 of 4 runs at 4ff40b4f. The run at 97411752 had a gap of 3.1 s for the same reason, which was set aside as a stall of the machine.
- **Cause:** an edge refuses each pass at once only once, and `CutOff::sent_away_at` remembers that for 30 s, even if the path has healed meanwhile.
- **A fix to try:** count only a refusal that was made in the present outage.

### N8. A player that is refused three times in a row misses the new leader by up to a second

- **Broken:** P8, as the checker judges it. Turns are late until 2.5 to 2.9 s after the fault, though no single wait was over 1.3 s.
- **It takes** a leader that loses its paths to both of a cell's two edges, and a client that tries each edge once a second, as [the protocol](../docs/protocol.md#9-failover) says.
  The Rust SDK tries again sooner.
- **Reproduced** by `audit/promises/run edge`, in 3 of 4 runs at 4ff40b4f. The same three seeds held at 73b8399.
- **Cause:** the player's edge sends it away, and the other now refuses it at once. The first then lets it wait, but closes with "the match's leader was lost before it had answered"
  when its route changes, because each `Hello` may claim a seat only once. The client has then tried both edges within the second, and waits.
- **A fix to try:** do not send the claim down a connection that is already failing, so that the `Hello` can wait for the next leader.

Both fixes were then made as proposed. With them `edge` held on seeds 1, 502, 503 and 504, and `cut-edges` on 502, 503 and 504, at loads of under 20. The fixes' author made those runs.

## The check of the promises, at 89678a9f

An independent review repeated [the check](../audit/promises/README.md), unchanged, with a new seed, four scenarios at a time. These are all 34 runs. `reboot` was left out.
No turn forked or was lost, and no answer was wrong. Builds and tests ran beside it, and *Load* is as above.

| Scenario | Seed | Load | Verdict | Explained by | Late turns set aside |
|---|---|---|---|---|---|
| `api-port` | 601 | 14 to 22 | Held |  |  |
| `cells` | 601 | 22 to 46 | Held |  |  |
| `crowd` | 601 | 6 to 24 | Held |  |  |
| `cut-edges` | 601 | 37 to 46 | Held |  |  |
| `edge` | 601 | 34 to 46 | Held |  |  |
| `far` | 601 | 8 to 40 | Held |  |  |
| `full-disks` | 601 | 6 to 9 | Held |  |  |
| `hung-disk` | 601 | 6 to 9 | Held |  |  |
| `lasting` | 601 | 10 to 31 | Held |  |  |
| `lone-copy` | 601 | 6 to 9 | Held |  |  |
| `move-archive` | 601 | 6 to 18 | Held |  |  |
| `move-host` | 601 | 6 to 7 | Held |  |  |
| `names` | 601 | 6 to 6 | Held |  |  |
| `one` | 601 | 10 to 34 | Held |  |  |
| `orders` | 601 | 9 to 21 | Held |  |  |
| `rack` | 601 | 5 to 7 | Held |  |  |
| `read-errors` | 601 | 6 to 9 | Held |  |  |
| `removals` | 601 | 5 to 7 | Held |  |  |
| `reports` | 601 | 5 to 7 | Held |  |  |
| `retire` | 601 | 26 to 40 | Held |  |  |
| `return` | 601 | 6 to 24 | Held |  | 7 |
| `rotation` | 601 | 5 to 7 | Held |  |  |
| `seven` | 601 | 10 to 41 | **Broke** Q24 | The load tester (a) |  |
| `sick` | 601 | 10 to 31 | Held |  |  |
| `slow-links` | 601 | 5 to 9 | Held |  |  |
| `snapshots` | 601 | 6 to 15 | Held |  |  |
| `stale` | 601 | 14 to 29 | Held |  |  |
| `stormy-moves` | 601 | 6 to 24 | Held |  |  |
| `three` | 601 | 22 to 46 | Held |  |  |
| `twins` | 601 | 6 to 9 | Held |  |  |
| `two-old` | 601 | 20 to 26 | Held |  |  |
| `two-wiped` | 601 | 21 to 27 | Held |  |  |
| `unreadable-log` | 601 | 6 to 6 | Held |  |  |
| `wrong-disks` | 601 | 8 to 15 | Held |  |  |

- (a) The load tester got no answer for seven replays. The first two hosts of its list were dead for good, and each last attempt went to the first. By reading, it avoids a host
  for 3 s and waits as long for a connection, so it can go back and forth between two dead ones. A living host had ended all seven matches. The record does not show whether one would have served the replays.
  That is [fixed](bugs/callers-went-back-and-forth-between-dead-hosts.md).

The simulator passed 1,500 seeds from 88,000,000. Of 6,000 from 88,100,000 with `--mix restarts,forget,losses`, four failed:

| Seed | What happened |
|---|---|
| 88100419 | After `accept-damage`, a learner took up its own log in an era that no voter followed. It stayed a replica with no leader, while the group played on. |
| 88102120 | An unwitnessed backup stood beside a wiped disk, which is a known issue. The check did not excuse it, since a second restore had gone forward again. |
| 88103634 | A host that had been accepted as lost came back with a damaged log, and the group went on from the intact part in that log's old era. The order had given up the rest. |
| 88104087 | A host that had been accepted as lost came back before an election, and took up its own log in the era that the others had begun with another. |

### Runs that were left out above

Independent reviews made these on builds between d756756 and 89678a9f.

| Scenario | Verdict |
|---|---|
| `rotation` with seeds 9200 and 77102, `crowd` with 77101, `far` with 301, and one `cut-edges` | All held |
| `edge`, in the frozen copy of the check | **Broke** twice before the fix for N8, the claim that was sent down a failing connection. Held once after it |
| `snapshots`, in the frozen copy | **Broke** Q12, through the deliberate 409 for an order that was overtaken |
| `edge`, three times, with a trial fix that was dropped | All held |

## The check of the promises, at c03d941d

An independent review repeated [the check](../audit/promises/README.md) with new seeds, and added ten scenarios for faults and promises that it lacked. These are all its runs.
No turn forked, and none was lost that the script had not destroyed. One new scenario found a wrong answer, and A6 still breaks P8.
Builds and other tests ran beside the check, and *Load* is as above, so the runs are weak evidence that the time limits hold.

### One whole run, unchanged, three scenarios at a time

It set aside 14 late turns in all.

| Scenario | Seed | Load | Verdict | Explained by |
|---|---|---|---|---|
| `api-port` | 701 | 25 to 28 | Held |  |
| `cells` | 701 | 20 to 56 | Held |  |
| `crowd` | 701 | 31 to 44 | Held |  |
| `cut-edges` | 701 | 86 to 115 | Held |  |
| `edge` | 701 | 25 to 33 | Held |  |
| `far` | 701 | 60 to 115 | Held |  |
| `full-disks` | 701 | 49 to 97 | Held |  |
| `hung-disk` | 701 | 34 to 68 | Held |  |
| `lasting` | 701 | 26 to 64 | Held |  |
| `lone-copy` | 701 | 67 to 71 | Held |  |
| `move-archive` | 701 | 48 to 77 | Held |  |
| `move-host` | 701 | 48 to 54 | Held |  |
| `names` | 701 | 49 to 87 | Held |  |
| `one` | 701 | 26 to 64 | Held |  |
| `orders` | 701 | 25 to 41 | Held |  |
| `rack` | 701 | 61 to 71 | Held |  |
| `read-errors` | 701 | 44 to 71 | Held |  |
| `reboot` | 701 | 25 to 33 | **Broke** P8 | A6 |
| `removals` | 701 | 60 to 71 | Held |  |
| `reports` | 701 | 25 to 41 | Held |  |
| `retire` | 701 | 77 to 115 | Held |  |
| `return` | 701 | 31 to 61 | Held |  |
| `rotation` | 701 | 60 to 87 | Held |  |
| `seven` | 701 | 19 to 56 | Held |  |
| `sick` | 701 | 26 to 64 | Held |  |
| `slow-links` | 701 | 61 to 87 | Held |  |
| `snapshots` | 701 | 27 to 41 | Held |  |
| `stale` | 701 | 19 to 33 | Held |  |
| `stormy-moves` | 701 | 48 to 114 | Held |  |
| `three` | 701 | 19 to 56 | Held |  |
| `twins` | 701 | 87 to 106 | Held |  |
| `two-old` | 701 | 19 to 27 | Held |  |
| `two-wiped` | 701 | 19 to 27 | Held |  |
| `unreadable-log` | 701 | 62 to 68 | Held |  |
| `wrong-disks` | 701 | 70 to 97 | Held |  |

### The random scenarios of the frozen copy

They set no late turn aside.

| Scenario | Seed | Load | Verdict | Explained by |
|---|---|---|---|---|
| `cells` | 702 | 48 to 92 | Held |  |
| `lasting` | 702 | 19 to 41 | Held |  |
| `one` | 702 | 26 to 64 | Held |  |
| `seven` | 702 | 60 to 115 | Held |  |
| `sick` | 702 | 22 to 56 | Held |  |
| `three` | 702 | 31 to 68 | Held |  |

### The new scenarios

Their scripts changed between these runs, as the notes say. None set a late turn aside. Only `descriptors` has been seen to catch a bug, and only its control was run.
Nobody else has checked them yet.

| Scenario | Seed | Load | Verdict | Explained by |
|---|---|---|---|---|
| `descriptors` | 711 | 20 to 45 | **Broke** P18, Q9 | **New:** hosts with no descriptors call turns lost |
| `descriptors` | 711 | 90 to 119 | Held | It was the control |
| `descriptors` | 741 | 21 to 35 | **Broke** P18, Q9 | The same bug |
| `flaky-bucket` | 721 | 84 to 119 | Held |  |
| `flaky-bucket` | 731 | 63 to 73 | Held |  |
| `given-up` | 711 | 30 to 44 | Held |  |
| `given-up` | 715 | 91 to 151 | Held |  |
| `given-up` | 716 | 91 to 151 | Held |  |
| `given-up` | 717 | 91 to 151 | Held |  |
| `given-up` | 741 | 21 to 35 | **Broke** Q16 | The script (a) |
| `given-up` | 741 | 42 to 82 | Held |  |
| `given-up` | 742 | 42 to 82 | Held |  |
| `given-up` | 743 | 42 to 82 | Held |  |
| `given-up` | 744 | 42 to 82 | Held |  |
| `given-up` | 751 | 42 to 55 | Held |  |
| `given-up` | 752 | 42 to 55 | Held |  |
| `given-up` | 753 | 42 to 55 | Held |  |
| `given-up` | 754 | 42 to 55 | Held |  |
| `lossy` | 711 | 27 to 41 | **Could not run** | The script (b) |
| `lossy` | 713 | 60 to 115 | Held |  |
| `lossy` | 731 | 60 to 73 | Held |  |
| `lossy-host` | 711 | 22 to 45 | Held |  |
| `lossy-host` | 712 | 37 to 71 | Held |  |
| `lossy-host` | 713 | 60 to 115 | **Broke** P8 | The script (c) |
| `lossy-host` | 713 | 49 to 108 | Held |  |
| `lossy-host` | 714 | 49 to 108 | Held |  |
| `mixed` | 715 | 91 to 157 | **Broke** Q2 | The script (d) |
| `mixed` | 716 | 91 to 157 | **Broke** Q2 | The script (d) |
| `mixed` | 721 | 84 to 119 | Held |  |
| `mixed` | 722 | 84 to 119 | Held |  |
| `mixed` | 723 | 84 to 119 | Held |  |
| `mixed` | 731 | 60 to 73 | Held |  |
| `mixed` | 741 | 21 to 35 | Held |  |
| `mixed` | 742 | 21 to 35 | Held |  |
| `private` | 711 | 21 to 33 | Held |  |
| `private` | 731 | 66 to 73 | Held |  |
| `settings` | 713 | 60 to 69 | **Could not run** | It gave a setting that is out of range |
| `settings` | 714 | 48 to 108 | **Broke** Q1 | The script (e) |
| `settings` | 715 | 91 to 157 | **Broke** Q1 | The script (e) |
| `settings` | 721 | 63 to 119 | Held |  |
| `settings` | 722 | 63 to 119 | Held |  |
| `transfers` | 711 | 19 to 45 | Held |  |
| `transfers` | 731 | 31 to 73 | Held |  |
| `upgrade` | 711 | 21 to 33 | **Could not run** | The script (b) |
| `upgrade` | 712 | 37 to 71 | Held |  |
| `upgrade` | 731 | 63 to 73 | Held |  |

- (a) A match was in a group that only the two lost disks knew. Its 503 named the order that would give it up, as the runbook says, but the script never gave that. It now does, and
  from seed 751 on it makes such groups on purpose. The run with seed 711 had no choice of a bucket.
- (b) It chose to cut off a service in a cell that had none.
- (c) Four players waited 2.2 to 2.5 s. The script had put their own edge first in their lists, so each dialled the edge that had just sent it away, against
  [the protocol](../docs/protocol.md#9-failover). Without that, the longest wait was 1.5 s. Seeds 711 and 712 moved no player to the lossy host, and 711 timed matches and not players.
- (d) A host that was restarted on a disk which gave EIO said so and exited, until the errors had stopped. The scenario now allows that one exit. These two runs had three hosts.
- (e) Creates that were retried after their groups had been disbanded got a 503, of which [the runbook](../docs/operating/host-failures.md#the-failure-timeout) warns. That scenario now retries only those of live matches.
  The 503's message, "the cell has too few working hosts", is misleading.

The first run of `transfers` also killed every host beneath a download from the gateway. That showed nothing, since the gateway already had the whole file, and it was taken out.
With the new scenarios in place, `slow-links` held with seed 741. So did `doctor`'s record, and the checker missed none of its alterations. Both ran at a load of 21 to 35.

### Hosts that are out of descriptors call their turns lost

- **Broken:** Q9, Q34, and P18 as the checker judges it. With every disk intact, a status says `turns_lost`, and a replay gets the 409 that the API calls final.
- **It takes** all three hosts of a group being unable to open a file for some seconds, while a match's old turns are read. The scenario lowers the limit of the running processes.
  A crowd of idle callers did not do it.
- **It heals** some seconds after the descriptors are back. Until then `health` offers `accept-damage`. In one trial that order was given, and the replay was still refused 90 s later.
- **Reproduced** by `audit/promises/run descriptors`, in 2 of 2 runs, and in 2 of 2 on three hosts with one match and no load. Both controls held.
- **Cause:** the thread that reads segments gives up after 200 ms, and then reports an I/O error as it does a damaged or missing file. So each host tells the others that it lacks the segment.
- **A fix to try:** take a lack of descriptors or memory as saying nothing about the file, as the archive does.

## The check of the promises, at 5c3a1ffd

An independent review repeated [the check](../audit/promises/README.md) with a new seed, five scenarios at a time. All but one of the 45 held, and A6 still breaks P8.
No turn forked, none was lost that the script had not destroyed, and no answer was wrong. Builds and other tests ran beside it, and *Load* is as above.

Three scenarios were made stricter first, the first two because another review had found them too loose.

- `settings` had dropped every retry and clash for a match that had ended, so a second match would have gone unseen. It now sends them. It excuses only
  [the runbook's 503](../docs/operating/host-failures.md#the-failure-timeout), and only once a healthy cell no longer lists the group: here for 155 of 164 matches. When a late answer was altered to name another match, Q4 broke.
- `given-up` gave up any group that a 503 named. Q27 now breaks unless all of that group's matches had been written off. Four groups were named here.
- `mixed` allows a host to exit if its disk gives EIO as it starts. The status must now be 2, and [the runbook](../docs/operating/host-failures.md#a-node-that-exits-by-itself) says so. That happened nine times here.

| Scenario | Seed | Load | Verdict | Explained by | Late turns set aside |
|---|---|---|---|---|---|
| `api-port` | 801 | 24 to 28 | Held |  |  |
| `cells` | 801 | 14 to 28 | Held |  |  |
| `crowd` | 801 | 28 to 40 | Held |  |  |
| `cut-edges` | 801 | 23 to 28 | Held |  |  |
| `descriptors` | 801 | 42 to 63 | Held |  |  |
| `edge` | 801 | 23 to 28 | Held |  |  |
| `far` | 801 | 25 to 52 | Held |  |  |
| `flaky-bucket` | 801 | 41 to 71 | Held |  |  |
| `full-disks` | 801 | 35 to 62 | Held |  |  |
| `given-up` | 801 | 42 to 63 | Held |  |  |
| `hung-disk` | 801 | 41 to 71 | Held |  | 1 |
| `lasting` | 801 | 25 to 52 | Held |  |  |
| `lone-copy` | 801 | 25 to 28 | Held |  |  |
| `lossy` | 801 | 25 to 49 | Held |  |  |
| `lossy-host` | 801 | 25 to 47 | Held |  |  |
| `mixed` | 801 | 41 to 63 | Held |  |  |
| `move-archive` | 801 | 42 to 62 | Held |  |  |
| `move-host` | 801 | 25 to 28 | Held |  |  |
| `names` | 801 | 27 to 38 | Held |  |  |
| `one` | 801 | 15 to 54 | Held |  |  |
| `orders` | 801 | 23 to 27 | Held |  |  |
| `private` | 801 | 23 to 28 | Held |  |  |
| `rack` | 801 | 38 to 52 | Held |  |  |
| `read-errors` | 801 | 41 to 71 | Held |  |  |
| `reboot` | 801 | 26 to 38 | **Broke** P8 | A6 |  |
| `removals` | 801 | 35 to 62 | Held |  |  |
| `reports` | 801 | 45 to 71 | Held |  |  |
| `retire` | 801 | 51 to 71 | Held |  |  |
| `return` | 801 | 41 to 71 | Held |  | 97 |
| `rotation` | 801 | 23 to 31 | Held |  |  |
| `settings` | 801 | 41 to 63 | Held |  |  |
| `seven` | 801 | 15 to 54 | Held |  |  |
| `sick` | 801 | 15 to 54 | Held |  |  |
| `slow-links` | 801 | 23 to 28 | Held |  |  |
| `snapshots` | 801 | 25 to 44 | Held |  |  |
| `stale` | 801 | 30 to 38 | Held |  |  |
| `stormy-moves` | 801 | 25 to 46 | Held |  |  |
| `three` | 801 | 15 to 54 | Held |  |  |
| `transfers` | 801 | 15 to 54 | Held |  |  |
| `twins` | 801 | 36 to 62 | Held |  |  |
| `two-old` | 801 | 24 to 28 | Held |  |  |
| `two-wiped` | 801 | 25 to 28 | Held |  |  |
| `unreadable-log` | 801 | 13 to 15 | Held |  |  |
| `upgrade` | 801 | 42 to 63 | Held |  |  |
| `wrong-disks` | 801 | 23 to 28 | Held |  |  |

The control of `reboot` held, with the same seed. So did `doctor`'s record, and the checker missed none of its alterations.
A first start of `cells` could not run: the copy of the check lacked `scripts/tool`, and no node was started.

### Runs by independent testers

| Scenario | Seed | Server | Verdict |
|---|---|---|---|
| `three` | 31031 | c03d941d | Held |
| `seven` | 31032 | c03d941d | Held |
| `lossy-host` | 713 | 2f41ddbf | Held |
| `mixed` | 715 | 2f41ddbf | **Broke** Q18. A fix, 423f3bb3, stopped the check's clients, which send no `Loaded`. It has since been undone |

They also recorded these, with checks of their own.

| What | Server | Runs | Verdict |
|---|---|---|---|
| The core | c03d941d | 20, on 3 to 7 hosts, with 3,405 faults, 4,620 matches and 2.4 million acknowledged inputs | All held. No time limits were judged |
| The SDKs | c03d941d | 4, with 361 matches and 125 faults | **Found** the outcome that overtook inputs |
| The SDKs, on two cells | c03d941d | 1, with 1,263 matches, through faults of S3 and etcd | Held |
| The runbook's procedures | c03d941d | 16 | 11 held, 3 were void through the script, and 1 had no verdict. 1 **broke**: an early empty page after a move into folders |
| Accepted losses | 0f2a5566 | 225 | 224 held. 1 probably met the edge's cache of another era |
| The archive | 2f41ddbf | 3 | All held |

## The check of the promises, at cd433a0e

An independent review repeated [the check](../audit/promises/README.md), unchanged, with a new seed, eight scenarios at a time and each once. Of 44, 40 held and **four broke**.
No turn forked, none was lost that the script had not destroyed, and no answer was wrong. Other work ran beside it, and *Load* is as above.
`reboot`, whose known issue CI runs, and `doctor` were not run.

| Scenario | Seed | Load | Verdict | Explained by | Late turns set aside |
|---|---|---|---|---|---|
| `api-port` | 901 | 22 to 30 | Held |  |  |
| `cells` | 901 | 13 to 61 | Held |  |  |
| `crowd` | 901 | 16 to 30 | Held |  |  |
| `cut-edges` | 901 | 22 to 32 | Held |  |  |
| `descriptors` | 901 | 17 to 28 | **Broke** P17 | (b) |  |
| `edge` | 901 | 22 to 30 | Held |  |  |
| `far` | 901 | 13 to 61 | Held |  |  |
| `flaky-bucket` | 901 | 22 to 28 | Held |  |  |
| `full-disks` | 901 | 14 to 21 | Held |  |  |
| `given-up` | 901 | 17 to 23 | Held |  |  |
| `hung-disk` | 901 | 17 to 27 | Held |  |  |
| `lasting` | 901 | 13 to 61 | Held |  |  |
| `lone-copy` | 901 | 22 to 26 | Held |  |  |
| `lossy` | 901 | 23 to 32 | Held |  |  |
| `lossy-host` | 901 | 16 to 24 | Held |  |  |
| `mixed` | 901 | 23 to 34 | **Broke** Q2 | (c) |  |
| `move-archive` | 901 | 17 to 23 | Held |  |  |
| `move-host` | 901 | 26 to 30 | Held |  |  |
| `names` | 901 | 16 to 26 | Held |  |  |
| `one` | 901 | 13 to 61 | Held |  |  |
| `orders` | 901 | 22 to 33 | Held |  |  |
| `private` | 901 | 25 to 35 | Held |  |  |
| `rack` | 901 | 16 to 26 | Held |  |  |
| `read-errors` | 901 | 17 to 27 | Held |  |  |
| `removals` | 901 | 14 to 20 | Held |  |  |
| `reports` | 901 | 14 to 22 | Held |  |  |
| `retire` | 901 | 14 to 19 | Held |  |  |
| `return` | 901 | 16 to 25 | Held |  |  |
| `rotation` | 901 | 16 to 30 | Held |  |  |
| `settings` | 901 | 14 to 34 | **Broke** Q1 | (a) |  |
| `seven` | 901 | 13 to 61 | **Broke** Q1, Q11 | (a) |  |
| `sick` | 901 | 13 to 61 | Held |  |  |
| `slow-links` | 901 | 22 to 30 | Held |  |  |
| `snapshots` | 901 | 14 to 21 | Held |  |  |
| `stale` | 901 | 16 to 26 | Held |  |  |
| `stormy-moves` | 901 | 23 to 28 | Held |  |  |
| `three` | 901 | 13 to 61 | Held |  |  |
| `transfers` | 901 | 13 to 61 | Held |  |  |
| `twins` | 901 | 14 to 21 | Held |  |  |
| `two-old` | 901 | 19 to 26 | Held |  |  |
| `two-wiped` | 901 | 17 to 26 | Held |  |  |
| `unreadable-log` | 901 | 21 to 26 | Held |  |  |
| `upgrade` | 901 | 23 to 32 | Held |  |  |
| `wrong-disks` | 901 | 14 to 18 | Held |  |  |

The causes were found from the records and by reading the code. No fix was tried to confirm them.

- (a) **A host is blamed for its own accepted loss.** It came back after `accept-loss`, and lost its folder again within 4 s. `health` then spoke of another host's loss, and asked for
  `accept-archive` until the run ended. In `seven` the feed's reader did not get every result. The roster counts an accepted loss against every host that has not checked its copies since, even the one that was lost.
- (b) **A shortage of descriptors delays a flag.** No node could open a file for 12 s, and a late report was flagged after 108 turns, against 40. Since 944f6ff1 a read waits out a shortage.
  So the scan never fails, and only a failed scan is passed to the followers or holds turns back.
- (c) **SIGTERM on a hung disk ends with status 2.** The host gave up on its last writes after 10 s, and said so. That is deliberate, but Q2 promises status 0 and makes no exception for it.

### Other runs

These were not made by this review.

- The earlier review's reproductions that need no quiet machine were run at 716c7fa6. Of 128, 125 passed, `reboot` showed its known issue, and two set no scene as written.
- The simulator ran 100,800 new seeds on builds up to d5aed06a. Three failed, and all were traced and mended. It ran 20,000 more at the merge of that commit, and all passed.

Afterwards, the host that was [blamed for its own loss](bugs/a-host-was-blamed-for-its-own-loss.md) and [the late flag](bugs/a-scan-that-waits-makes-a-flag-late.md) became known issues.
The status 2 after SIGTERM on a hung disk is deliberate, and is now in the runbook. Q2 and `mixed` are unchanged, so they still count it.
`seven` with seed 901 held at 6211fe44, with a fix of the first that was then undone. The whole check has not been repeated since. Of 4,000 mixed seeds at 6211fe44, [one failed](bugs/two-backups-beside-a-returning-witness.md).

## The check of the promises, at 34e02f0f

An independent review repeated [the check](../audit/promises/README.md), unchanged, with a new seed, six scenarios at a time and each once. Of 45, 43 held and **two broke**.
No turn forked, none was lost that the script had not destroyed, and no answer was wrong. Other work ran beside it, and *Load* is as above.
Stalls of the machine set aside 1,101 late turns and inputs in all.

| Scenario | Seed | Load | Verdict | Explained by |
|---|---|---|---|---|
| `api-port` | 1001 | 41 to 49 | Held |  |
| `cells` | 1001 | 8 to 75 | Held |  |
| `crowd` | 1001 | 42 to 70 | **Broke** P7 | (a) |
| `cut-edges` | 1001 | 46 to 58 | Held |  |
| `descriptors` | 1001 | 56 to 90 | Held |  |
| `edge` | 1001 | 36 to 51 | Held |  |
| `far` | 1001 | 46 to 95 | Held |  |
| `flaky-bucket` | 1001 | 37 to 56 | Held |  |
| `full-disks` | 1001 | 49 to 95 | Held |  |
| `given-up` | 1001 | 67 to 90 | Held |  |
| `hung-disk` | 1001 | 44 to 70 | Held |  |
| `lasting` | 1001 | 8 to 75 | Held |  |
| `lone-copy` | 1001 | 52 to 67 | Held |  |
| `lossy-host` | 1001 | 52 to 90 | Held |  |
| `lossy` | 1001 | 56 to 90 | Held |  |
| `mixed` | 1001 | 37 to 61 | Held |  |
| `move-archive` | 1001 | 47 to 95 | Held |  |
| `move-host` | 1001 | 49 to 62 | Held |  |
| `names` | 1001 | 62 to 95 | Held |  |
| `one` | 1001 | 8 to 75 | Held |  |
| `orders` | 1001 | 36 to 49 | Held |  |
| `private` | 1001 | 37 to 56 | Held |  |
| `rack` | 1001 | 52 to 70 | Held |  |
| `read-errors` | 1001 | 47 to 70 | Held |  |
| `reboot` | 1001 | 36 to 57 | **Broke** P8 | A6 |
| `removals` | 1001 | 47 to 70 | Held |  |
| `reports` | 1001 | 36 to 70 | Held |  |
| `retire` | 1001 | 46 to 87 | Held |  |
| `return` | 1001 | 36 to 70 | Held |  |
| `rotation` | 1001 | 46 to 70 | Held |  |
| `settings` | 1001 | 37 to 73 | Held |  |
| `seven` | 1001 | 8 to 75 | Held |  |
| `sick` | 1001 | 8 to 75 | Held |  |
| `slow-links` | 1001 | 46 to 61 | Held |  |
| `snapshots` | 1001 | 36 to 70 | Held |  |
| `stale` | 1001 | 41 to 59 | Held |  |
| `stormy-moves` | 1001 | 46 to 95 | Held |  |
| `three` | 1001 | 8 to 75 | Held |  |
| `transfers` | 1001 | 37 to 87 | Held |  |
| `twins` | 1001 | 80 to 95 | Held |  |
| `two-old` | 1001 | 47 to 57 | Held |  |
| `two-wiped` | 1001 | 51 to 59 | Held |  |
| `unreadable-log` | 1001 | 62 to 67 | Held |  |
| `upgrade` | 1001 | 57 to 90 | Held |  |
| `wrong-disks` | 1001 | 80 to 95 | Held |  |

The control of `reboot` held, with the same seed. So did `doctor`'s record, and the checker missed none of its alterations.
Ten scenarios were then run with a second seed, and **two broke**.

| Scenario | Seed | Load | Verdict | Explained by |
|---|---|---|---|---|
| `cells` | 1002 | 55 to 194 | Held |  |
| `descriptors` | 1002 | 94 to 166 | **Broke** P17 | (c) |
| `flaky-bucket` | 1002 | 99 to 184 | Held |  |
| `lossy` | 1002 | 99 to 171 | Held |  |
| `mixed` | 1002 | 55 to 194 | Held |  |
| `settings` | 1002 | 55 to 194 | Held |  |
| `seven` | 1002 | 55 to 194 | Held |  |
| `stormy-moves` | 1002 | 114 to 193 | Held |  |
| `three` | 1002 | 55 to 194 | Held |  |
| `upgrade` | 1002 | 55 to 194 | **Broke** P10, P13, Q28 | (b) |

The earlier review's frozen copy of the check ran too, five scenarios at a time. Of 17, **three broke**.

| Scenario | Seed | Load | Verdict | Explained by |
|---|---|---|---|---|
| `api-port` | 1003 | 123 to 139 | Held |  |
| `cells` | 1003 | 122 to 145 | Held |  |
| `crowd` | 1003 | 97 to 145 | Held |  |
| `edge` | 1003 | 122 to 139 | Held |  |
| `lasting` | 1003 | 55 to 150 | Held |  |
| `one` | 1003 | 55 to 150 | Held |  |
| `orders` | 1003 | 122 to 142 | Held |  |
| `reboot` | 1003 | 122 to 139 | **Broke** P8 | A6 |
| `reports` | 1003 | 121 to 145 | Held |  |
| `return` | 1003 | 66 to 145 | Held |  |
| `seven` | 1003 | 55 to 150 | **Broke** Q12 | (d) |
| `sick` | 1003 | 55 to 150 | Held |  |
| `snapshots` | 1003 | 106 to 145 | Held |  |
| `stale` | 1003 | 127 to 139 | Held |  |
| `three` | 1003 | 55 to 150 | **Broke** Q12 | (d) |
| `two-old` | 1003 | 131 to 134 | Held |  |
| `two-wiped` | 1003 | 127 to 138 | Held |  |

The causes were found from the records and by reading the code.

- (a) **The check counted an input that its client had abandoned.** The recorder stalled, so a sloppy player moved to another edge with no fault in force. It had just sent one of the inputs
  that it never sends again, and the room forgets what an old connection left waiting. The check of P7 excuses that only during a fault.
- (b) **The recorder was stalled for 10.5 s of 12.2 s,** and all three breaches fall in that time. Its connections and calls timed out, while a match closed its 120 turns. Those three checks allow for no stall.
- (c) This is [the late flag](bugs/a-scan-that-waits-makes-a-flag-late.md). It came after 69 turns, when the shortage ended.
- (d) A resume was overtaken by a retried pause that was still open, and got the 409 that the API documents. That version of the check allows no such answer.

### Promises that no scenario records

The review also tried these on real processes, with scripts of its own that are not kept. Each was tried once or a few times, with no load of its own.

| What | Promises | Verdict |
|---|---|---|
| Scopes on every route, tickets, limits, listing, and a blocked log | Q21, Q38, Q44, Q58, Q59, Q83 | Held |
| Timers, silence, standbys, receipts, withdrawals and orders | Q49 to Q51, Q76, Q77, Q79 to Q81, Q84, Q106 to Q109 | Held. A first try of Q81 was void, since its client did not reconnect |
| One seat fills a match, through 11 kills of its leader | Q82 | Held |
| A full cell that loses a host, a drain beside a full disk, and a clock that jumps | Q31, Q39, Q45, Q103 | Held |
| Founding, a foreign directory, old archive folders, and turns that were given up | Q36, Q70, Q93, Q95, Q98 | Held |
| Records in etcd that are moved, garbled or deleted, and no etcd | Q40, Q85, Q105 | Held |
| A retried create with another body | Q4 | Held, but **a body that differs only in `ticket_ttl_s` gets a 201,** which is deliberate and was not documented |
| One machine's clock is moved by 90 s or 40 days | Q87 | The node kept its cell's time, and **`health` passed.** It compares the nodes' corrected times, and not their machines' |
| A bucket that accepts connections and says nothing | Q12, Q100 | **Broke** Q12 in all three runs, and the control held. A replay of an ended match still came from its replicas |

Beside the silent bucket, the feed, the routes of an archived match and the 409 for a live match's replay took just over 30 s. An archived replay got its 503 after 60 s, since the bucket is asked twice.
A match with an `abandon_after_s` of 2 was abandoned only after 32 s, since none is for 30 s after a change of leader. The table of endings did not say so.

## The check of the promises, at 716e545c

An independent review ran the earlier review's frozen copy of the check, and then [the project's](../audit/promises/README.md), both unchanged, with new seeds and seven to nine scenarios at a time.
No turn forked, none was lost that the script had not destroyed, and no check found a wrong answer. Other work ran beside it, and *Load* is as above.

**The review starved the runs that are marked †.** It started them in one scheduling group, which got one share of a busy machine. In seven of the nine records that were kept,
the recorder was stalled for about half of the time. Later runs each had a group of their own. Stalls set aside about 13,500 late turns and inputs in all, so the marked runs say little about time.

Of the frozen copy's 17 scenarios, **seven broke**.

| Scenario | Seed | Load | Verdict | Explained by |
|---|---|---|---|---|
| `api-port` † | 1101 | 113 to 145 | Held |  |
| `cells` † | 1101 | 47 to 191 | Held |  |
| `crowd` † | 1101 | 106 to 167 | Held |  |
| `edge` † | 1101 | 96 to 147 | Held |  |
| `lasting` † | 1101 | 47 to 191 | **Broke** Q12 | (b) |
| `one` † | 1101 | 47 to 191 | **Broke** P10, P13 | (a) |
| `orders` † | 1101 | 93 to 166 | Held |  |
| `reboot` † | 1101 | 96 to 152 | **Broke** P8 | A6 |
| `reports` † | 1101 | 93 to 167 | Held |  |
| `return` † | 1101 | 47 to 191 | **Broke** P7, P10, P13 | (a) |
| `seven` † | 1101 | 47 to 191 | **Broke** P10 | (a) |
| `sick` † | 1101 | 47 to 191 | **Broke** P13, Q12 | (a), (b) |
| `snapshots` † | 1101 | 96 to 167 | **Broke** P10 | (a) |
| `stale` † | 1101 | 102 to 156 | Held |  |
| `three` † | 1101 | 47 to 191 | Held |  |
| `two-old` † | 1101 | 96 to 102 | Held |  |
| `two-wiped` † | 1101 | 96 to 102 | Held |  |

The five that (a) explains were repeated once, each in a group of its own.

| Scenario | Seed | Load | Verdict | Explained by |
|---|---|---|---|---|
| `one` | 1101 | 101 to 224 | Held |  |
| `return` | 1101 | 101 to 224 | Held |  |
| `seven` | 1101 | 63 to 142 | Held |  |
| `sick` | 1101 | 63 to 126 | Held |  |
| `snapshots` | 1101 | 93 to 112 | Held |  |

Of the project's 45, **three broke**.

| Scenario | Seed | Load | Verdict | Explained by |
|---|---|---|---|---|
| `api-port` | 1102 | 33 to 41 | Held |  |
| `cells` † | 1102 | 93 to 224 | Held |  |
| `crowd` | 1102 | 34 to 41 | Held |  |
| `cut-edges` | 1102 | 29 to 34 | Held |  |
| `descriptors` | 1102 | 77 to 112 | Held |  |
| `edge` | 1102 | 33 to 41 | Held |  |
| `far` | 1102 | 63 to 118 | Held |  |
| `flaky-bucket` | 1102 | 63 to 110 | Held |  |
| `full-disks` | 1102 | 35 to 66 | Held |  |
| `given-up` | 1102 | 34 to 55 | Held |  |
| `hung-disk` | 1102 | 89 to 112 | Held |  |
| `lasting` | 1102 | 63 to 118 | Held |  |
| `lone-copy` | 1102 | 30 to 34 | Held |  |
| `lossy-host` | 1102 | 58 to 112 | Held |  |
| `lossy` | 1102 | 63 to 106 | Held |  |
| `mixed` † | 1102 | 97 to 224 | Held |  |
| `move-archive` | 1102 | 75 to 112 | Held |  |
| `move-host` | 1102 | 30 to 34 | Held |  |
| `names` | 1102 | 34 to 51 | Held |  |
| `one` | 1102 | 68 to 224 | Held |  |
| `orders` | 1102 | 23 to 36 | Held |  |
| `private` | 1102 | 20 to 30 | Held |  |
| `rack` | 1102 | 34 to 39 | Held |  |
| `read-errors` | 1102 | 70 to 112 | Held |  |
| `reboot` | 1102 | 30 to 41 | **Broke** P8 | A6 |
| `removals` | 1102 | 45 to 88 | Held |  |
| `reports` | 1102 | 51 to 112 | Held |  |
| `retire` | 1102 | 37 to 70 | Held |  |
| `return` | 1102 | 53 to 112 | Held |  |
| `rotation` | 1102 | 34 to 50 | Held |  |
| `settings` † | 1102 | 93 to 224 | Held |  |
| `seven` † | 1102 | 93 to 224 | **Broke** P8 | A6, (c) |
| `sick` | 1102 | 63 to 142 | Held |  |
| `slow-links` | 1102 | 34 to 41 | Held |  |
| `snapshots` | 1102 | 41 to 96 | Held |  |
| `stale` | 1102 | 36 to 41 | Held |  |
| `stormy-moves` | 1102 | 63 to 118 | Held |  |
| `three` † | 1102 | 93 to 224 | **Broke** Q1 | (d) |
| `transfers` † | 1102 | 63 to 224 | Held |  |
| `twins` | 1102 | 34 to 44 | Held |  |
| `two-old` | 1102 | 29 to 30 | Held |  |
| `two-wiped` | 1102 | 30 to 32 | Held |  |
| `unreadable-log` | 1102 | 32 to 33 | Held |  |
| `upgrade` | 1102 | 63 to 106 | Held |  |
| `wrong-disks` | 1102 | 36 to 41 | Held |  |

`three` was repeated once in a group of its own, and held. So did `doctor`'s record, and the checker missed none of its alterations.

The causes were found from the records and by reading the code.

- (a) **Starvation, most likely.** The recorder was stalled for 58 to 62% of four of these runs, for up to 5.8 s at once, and for 21% of `snapshots`. The checks of a match's whole pace and of
  catching up allow for no stall. The two inputs of P7 came when it was stalled for over 4 s of 5. The breaches were not traced one by one.
- (b) An order overlapped the opposite one, and got the 409 that the API documents, as at 34e02f0f. The frozen copy allows no such answer.
- (c) **A new host prolongs A6.** A match stood still for 67 s. Its group waited for a dead host until `accept-loss`, and then for 21 s more because the archive could not say whether it had the match.
  A host had just been added, and a folder that is being filled cannot say so. A small cell showed a wait of 6 to 7 s with a new host, also before this round's fixes, and none without.
  Why it took three times as long here is not known. A run of `seven` with seed 901 at 29cbddfe, which broke P8 and Q24 with a gap of 75 s, was the same: 48 s of A6, and 24 s for the archive.
- (d) **A starved host did not catch up.** After its disk had been full, it was still fetching the segments of three groups 60 s later. No match stood still. The threads that do this have a low priority.
  A script with the same faults held, and healed in 2 s. On one core beside two busy loops it broke Q1, P10 and P13, both at 716e545c and before this round's fixes.

### Honest players, and `agreed`

Q15 held in every run of both checks. But the frozen Q15 means the table as it stood before [outcomes had to precede `Ending`](bugs/the-turns-after-ending-decided-a-game.md), and its players rarely give one later.
A script that is not kept tried three cases in which every seat gives the same outcome. **Each broke the frozen Q15** in three runs of three: the result was `unconfirmed`. Each was `agreed` before that fix, and in its control.

| Case | Control |
|---|---|
| The backend ends the match, and that `Ending` decides the game, as [the season's page](../docs/backend/season.md#results) allows | The players finish first |
| A player who is out sends a plain `Finish`, watches on, and gives the outcome 0.3 s after the others | It gives it before them |
| One seat's outcome comes 10.5 s after the other's | After 5 s |

## The four scripts, at b4663326

All runs had seed 1201. The scripts were older than the fixes that make the server stop and ask, and **two failed** for that reason.

| Script | Version | Verdict | Why |
|---|---|---|---|
| `faults` | As it was | Passed | |
| `large-cell` | As it was | Passed | |
| `sick-hosts` | As it was | **Failed** | (a). The script then crashed, so its record was not checked |
| `churn` | As it was | **Failed** | (b). P1 to P18 held |
| `churn` | As it was, but pausing to print `health` | **Failed** | (b), which this run showed. P1 to P18 held |
| `sick-hosts` | Replaced | Passed | |
| `churn` | Replaced | Passed | |
| `churn`, against 34e02f0f | Replaced | **Failed**, as a control should | That server asks for no order |

An independent review traced both, found the server right, and replaced one step of each.

- (a) **Two hosts on backups stop their groups,** since the third [cannot know that they saved no more](../docs/guarantees.md#a-group-that-may-have-lost-a-turn-stops). The script expected them to go on.
  Now every live match must answer 503 with a group that `health` names, and get no turn until `accept-damage`. Then all must go on, with no turn changed.
  One of the two is now killed a few turns early, so that the third surely has every turn that was seen.
- (b) **A wiped host [waits beside one that is known to be old](bugs/an-old-disk-vouched-for-its-folder.md),** since the two may have had the only copies of a replay. Matches play on.
  The script expected `health` to pass by itself. Now every host must name the lost folder, and `health` must pass after `accept-archive`. With kept disks it must still pass by itself.

## The check of the promises, at c5848559

An independent review ran [the project's check](../audit/promises/README.md), and then the earlier review's frozen copy, both unchanged, with new seeds and nine scenarios at a time, each in a scheduling group of its own.
No turn forked, none was lost that the script had not destroyed, and no check found a wrong answer. No run was repeated. Other work ran beside it, and *Load* is as above.
Stalls set aside 45 late turns and inputs in the first check and 116 in the second, so the runs are weak evidence that the time limits hold.

Of the project's 45, **one broke**. `doctor`'s record held, and the checker missed none of its alterations.

| Scenario | Seed | Load | Verdict | Explained by |
|---|---|---|---|---|
| `api-port` | 1301 | 63 to 70 | Held |  |
| `cells` | 1301 | 14 to 92 | Held |  |
| `crowd` | 1301 | 49 to 70 | Held |  |
| `cut-edges` | 1301 | 55 to 62 | Held |  |
| `descriptors` | 1301 | 57 to 80 | Held |  |
| `edge` | 1301 | 51 to 70 | Held |  |
| `far` | 1301 | 57 to 93 | Held |  |
| `flaky-bucket` | 1301 | 72 to 93 | Held |  |
| `full-disks` | 1301 | 49 to 63 | Held |  |
| `given-up` | 1301 | 49 to 70 | Held |  |
| `hung-disk` | 1301 | 62 to 91 | Held |  |
| `lasting` | 1301 | 76 to 93 | Held |  |
| `lone-copy` | 1301 | 58 to 63 | Held |  |
| `lossy-host` | 1301 | 70 to 93 | Held |  |
| `lossy` | 1301 | 72 to 93 | Held |  |
| `mixed` | 1301 | 14 to 92 | Held |  |
| `move-archive` | 1301 | 57 to 79 | Held |  |
| `move-host` | 1301 | 56 to 60 | Held |  |
| `names` | 1301 | 49 to 62 | Held |  |
| `one` | 1301 | 14 to 92 | Held |  |
| `orders` | 1301 | 55 to 70 | Held |  |
| `private` | 1301 | 55 to 60 | Held |  |
| `rack` | 1301 | 50 to 60 | Held |  |
| `read-errors` | 1301 | 57 to 79 | Held |  |
| `reboot` | 1301 | 49 to 70 | **Broke** P8 | A6 |
| `removals` | 1301 | 57 to 70 | Held |  |
| `reports` | 1301 | 50 to 72 | Held |  |
| `retire` | 1301 | 50 to 62 | Held |  |
| `return` | 1301 | 57 to 93 | Held |  |
| `rotation` | 1301 | 49 to 70 | Held |  |
| `settings` | 1301 | 14 to 93 | Held |  |
| `seven` | 1301 | 14 to 92 | Held |  |
| `sick` | 1301 | 77 to 93 | Held |  |
| `slow-links` | 1301 | 51 to 70 | Held |  |
| `snapshots` | 1301 | 50 to 72 | Held |  |
| `stale` | 1301 | 49 to 70 | Held |  |
| `stormy-moves` | 1301 | 14 to 84 | Held |  |
| `three` | 1301 | 14 to 92 | Held |  |
| `transfers` | 1301 | 14 to 93 | Held |  |
| `twins` | 1301 | 49 to 61 | Held |  |
| `two-old` | 1301 | 58 to 65 | Held |  |
| `two-wiped` | 1301 | 60 to 67 | Held |  |
| `unreadable-log` | 1301 | 58 to 63 | Held |  |
| `upgrade` | 1301 | 14 to 90 | Held |  |
| `wrong-disks` | 1301 | 49 to 70 | Held |  |

Of the frozen copy's 17, **two broke**.

| Scenario | Seed | Load | Verdict | Explained by |
|---|---|---|---|---|
| `api-port` | 1302 | 91 to 97 | Held |  |
| `cells` | 1302 | 55 to 109 | Held |  |
| `crowd` | 1302 | 74 to 104 | Held |  |
| `edge` | 1302 | 83 to 100 | Held |  |
| `lasting` | 1302 | 56 to 109 | **Broke** Q12 | (a) |
| `one` | 1302 | 55 to 109 | Held |  |
| `orders` | 1302 | 74 to 100 | Held |  |
| `reboot` | 1302 | 74 to 103 | **Broke** P8 | A6 |
| `reports` | 1302 | 57 to 109 | Held |  |
| `return` | 1302 | 57 to 109 | Held |  |
| `seven` | 1302 | 55 to 109 | Held |  |
| `sick` | 1302 | 55 to 109 | Held |  |
| `snapshots` | 1302 | 78 to 109 | Held |  |
| `stale` | 1302 | 90 to 104 | Held |  |
| `three` | 1302 | 55 to 109 | Held |  |
| `two-old` | 1302 | 91 to 94 | Held |  |
| `two-wiped` | 1302 | 91 to 97 | Held |  |

- (a) A pause waited for 5.7 s behind cut paths. It was meanwhile repeated at another node, and a resume was given. The first call then got the 409 that the API documents, as at 716e545c. The frozen copy allows no such answer.

### The last three changes

The review also read b4663326, 20c71f65 and ff5dd51b. **Nothing here was tried on real processes,** and their tests were read but not run.

- **b4663326, the dates of pages.** No fault was found. Its tests only add checks.
- **20c71f65, folders without a record.** The test that replaced an expected failure has the same harm and the same assertion, and also requires that an order ends the wait.
  But it asks as soon as the host says that it waits, where the old one gave the cell 60 s to become well. So it would miss a host that waits briefly and then marks its folder unasked. It has since been made to wait for another round.
  One way seems to be left: a blank host that starts before its volume is mounted takes its folder for new, and does not count as old when an earlier copy is then mounted.
- **ff5dd51b, segments of a lost history.** Both fake disks are as strict as before, or stricter. The simulator's now mends a block only from an equal one, and the stories' no longer turns a contradicting file into the right one.
  The stories' fake has no damaged index, and heeds which copy is suspect only if the two differ in a room that both have. Two ways seem to be left, which the known issue does not name:
  - `install_suspect` takes any error in reading the local file for the lack of an index. So a passing I/O error lets a last resort replace the right copy.
  - `has_pieces` is taken to mean that pieces have replaced a suspect file, but is set even if they were refused. The suspect file's index then prevails over a last resort,
    even a whole and right one from a host that only distrusts its files.

## The other checks, at c5848559

The server's code has not changed since this commit.

| Check | Result |
|---|---|
| 112,000 new seeds, in twelve modes and mixes | **Three failed**, and have since been traced: [1030032570](bugs/a-host-that-was-never-heard-counted-as-a-wiped-one.md), [1040019983](bugs/a-match-whose-end-was-given-up-keeps-a-lost-segment.md) and [1040036067](bugs/no-match-was-created-beside-a-dead-and-a-slow-host.md). None changed a turn |
| The reviews' 128 reproductions that need no quiet machine | 125 passed. **A6 shows.** L5's `retired_feed` and S16's `many_streams` set no scene, since they predate `close-cell` and the batches' new names |
| Their 11 others, beside other work | Nine passed. X7's `listing` set no scene, since the cell refuses to hold its matches. **B2's `squeezed` failed:** its last outage ended 8.4 s after the cores were free |
| `squeezed` once more, on a quiet machine as it requires | Passed, at 5.0 s |
| The reviews' fuzzing of processes (three cases) and soak of the storage, seed 1201, at b4663326 | Passed |
| The README's first command | Played its matches |

Earlier sweeps had 56,000 seeds each. None failed at 34e02f0f. Seven failed at 5d6d64d9, and were fixed. One failed at b61df3ed, and [is open](bugs/a-slow-scan-makes-a-flag-late.md).

## The check of the promises, at 6a5aa35d

An independent review ran [the project's check](../audit/promises/README.md), and then the earlier review's frozen copy, both unchanged, with new seeds and four scenarios at a time, each in a scheduling group of its own.
No turn forked, none was lost that the script had not destroyed, and no check found a wrong answer. No run was repeated. Other work ran beside it, and *Load* is as above.
Stalls set aside 10 late turns and inputs in the first check, 0 in the second and 0 in the further runs, so the runs are weak evidence that the time limits hold.

Of the project's 45, **one broke**. `doctor`'s record held, and the checker missed none of its alterations.

| Scenario | Seed | Load | Verdict | Explained by |
|---|---|---|---|---|
| `api-port` | 1401 | 93 to 107 | Held |  |
| `cells` | 1401 | 58 to 107 | Held |  |
| `crowd` | 1401 | 81 to 113 | Held |  |
| `cut-edges` | 1401 | 99 to 112 | Held |  |
| `descriptors` | 1401 | 87 to 146 | Held |  |
| `edge` | 1401 | 66 to 107 | Held |  |
| `far` | 1401 | 78 to 131 | Held |  |
| `flaky-bucket` | 1401 | 54 to 88 | Held |  |
| `full-disks` | 1401 | 72 to 92 | Held |  |
| `given-up` | 1401 | 68 to 106 | Held |  |
| `hung-disk` | 1401 | 98 to 115 | Held |  |
| `lasting` | 1401 | 36 to 65 | Held |  |
| `lone-copy` | 1401 | 98 to 107 | Held |  |
| `lossy-host` | 1401 | 84 to 146 | Held |  |
| `lossy` | 1401 | 79 to 146 | Held |  |
| `mixed` | 1401 | 68 to 94 | Held |  |
| `move-archive` | 1401 | 83 to 131 | Held |  |
| `move-host` | 1401 | 81 to 115 | Held |  |
| `names` | 1401 | 72 to 86 | Held |  |
| `one` | 1401 | 36 to 65 | Held |  |
| `orders` | 1401 | 75 to 107 | Held |  |
| `private` | 1401 | 54 to 75 | Held |  |
| `rack` | 1401 | 98 to 115 | Held |  |
| `read-errors` | 1401 | 98 to 115 | Held |  |
| `reboot` | 1401 | 66 to 107 | **Broke** P8 | A6 |
| `removals` | 1401 | 98 to 115 | Held |  |
| `reports` | 1401 | 75 to 107 | Held |  |
| `retire` | 1401 | 99 to 131 | Held |  |
| `return` | 1401 | 75 to 113 | Held |  |
| `rotation` | 1401 | 99 to 115 | Held |  |
| `settings` | 1401 | 54 to 94 | Held |  |
| `seven` | 1401 | 57 to 107 | Held |  |
| `sick` | 1401 | 36 to 65 | Held |  |
| `slow-links` | 1401 | 99 to 112 | Held |  |
| `snapshots` | 1401 | 75 to 113 | Held |  |
| `stale` | 1401 | 58 to 70 | Held |  |
| `stormy-moves` | 1401 | 86 to 131 | Held |  |
| `three` | 1401 | 36 to 65 | Held |  |
| `transfers` | 1401 | 45 to 106 | Held |  |
| `twins` | 1401 | 72 to 92 | Held |  |
| `two-old` | 1401 | 68 to 70 | Held |  |
| `two-wiped` | 1401 | 63 to 70 | Held |  |
| `unreadable-log` | 1401 | 99 to 106 | Held |  |
| `upgrade` | 1401 | 92 to 146 | Held |  |
| `wrong-disks` | 1401 | 72 to 86 | Held |  |

Of the frozen copy's 17, **three broke**.

| Scenario | Seed | Load | Verdict | Explained by |
|---|---|---|---|---|
| `api-port` | 1402 | 43 to 57 | Held |  |
| `cells` | 1402 | 53 to 83 | Held |  |
| `crowd` | 1402 | 43 to 61 | Held |  |
| `edge` | 1402 | 55 to 72 | Held |  |
| `lasting` | 1402 | 45 to 83 | Held |  |
| `one` | 1402 | 45 to 83 | Held |  |
| `orders` | 1402 | 40 to 55 | Held |  |
| `reboot` | 1402 | 45 to 72 | **Broke** P8 | A6 |
| `reports` | 1402 | 40 to 61 | **Broke** Q12 | (b) |
| `return` | 1402 | 40 to 61 | Held |  |
| `seven` | 1402 | 41 to 83 | Held |  |
| `sick` | 1402 | 45 to 83 | Held |  |
| `snapshots` | 1402 | 40 to 61 | Held |  |
| `stale` | 1402 | 64 to 83 | Held |  |
| `three` | 1402 | 46 to 83 | **Broke** Q12 | (a) |
| `two-old` | 1402 | 61 to 72 | Held |  |
| `two-wiped` | 1402 | 61 to 72 | Held |  |

- (a) A pause waited for 4.3 s at a frozen host. It was meanwhile repeated at another node, and a resume was given. The first call then got the 409 that the API documents, as at c5848559. The frozen copy allows no such answer.
- (b) The same, at a host that heard no peer for 4 s. There the pause had been saved before the resume, as [the season's page](../docs/backend/officials.md) allows.

Eight of the project's random scenarios then ran with a further seed.

| Scenario | Seed | Load | Verdict | Explained by |
|---|---|---|---|---|
| `cells` | 1403 | 59 to 100 | Held |  |
| `flaky-bucket` | 1403 | 59 to 100 | Held |  |
| `mixed` | 1403 | 37 to 93 | Held |  |
| `settings` | 1403 | 37 to 93 | Held |  |
| `seven` | 1403 | 37 to 93 | Held |  |
| `stormy-moves` | 1403 | 59 to 90 | Held |  |
| `three` | 1403 | 37 to 93 | Held |  |
| `upgrade` | 1403 | 59 to 100 | Held |  |

### Promises that no record checks

Scripts that are not kept tried these on real processes, with a client that sends the optional messages and resends only the reports that have no receipt.

| Run | Seed | Promises | Verdict |
|---|---|---|---|
| Three hosts and a gateway, with no faults | 1 | Q49, Q50, Q59, Q76, Q77, Q79 to Q81, Q106 to Q109 | **Broke** Q109, (c) |
| The same under 47 kills, stops, freezes, cuts and power cuts | 2 | The same | **Broke** Q109, (c) |
| The same under 62, with replays cut only after the removal | 3 | The same | Held |
| The same under 58, among them power cuts while nothing could be saved | 4 | The same | Held |
| 213 matches from replays that were cut at an event, with no faults | 5 | Q4, Q15, Q23, Q109 | Held |
| Five hosts under 40 faults, with 167 such matches, and 21 long replays that were each sent three times at once | 6 | The same | Held |
| Scopes, altered and expired tickets, standbys, limits, searches and orders that change nothing | | Q12, Q38, Q44, Q46, Q51, Q58 | **Broke** Q12, (d) |
| Drains beside a cut or a full disk, sick disks, a wrong clock and a foreign directory | | Q25, Q32, Q36, Q87, Q103 | **Broke** Q87, (e) |
| A full cell loses a host | | Q31 | Held |
| Spectators fill every edge | | Q45 | Held |
| `accept-loss` of two hosts gives up 10 s of turns that a gateway has cached | | Q27, Q84, Q93 | Held |
| A cell is founded again on its archive | | Q95 | Held |

- (c) A match from a replay keeps a removed seat only if its `Left` is among the turns that are kept. That is meant, and tested, but the API's page and Q109 did not say so.
- (d) **`end` gets a 400 while its match is still loading from a replay,** and a 200 once it has loaded. The API's page says that only some 409s get better.
- (e) As before, the node kept its cell's time and `health` passed, which is what the runbook now says.

A second `drain` of a drained gateway succeeds, though the runbook says that a command which changed nothing fails. The README's known issues and the changelog each had two versions
of one line, and one of the changelog's said that a slow scan no longer makes a flag late. Every test that the documents name exists.

## The check of the promises, at c705f102

After about thirty fixes, an independent review ran the project's check and the frozen copy again, as they stood, with a new seed and seven scenarios at a time, each in a scheduling group of its own.
No turn forked, none was lost that the script had not destroyed, and no check found a wrong answer. No run was repeated, and the scripts that are not kept were not run. Other work ran beside it.
Stalls set aside 43 late turns and inputs in the first check, all in `return`, and none in the second, so the runs are weak evidence that the time limits hold.

Since 6a5aa35d the project's checker takes both `agreed` and `unconfirmed` where an outcome was given in play and saved after `Ending`. So it would not notice if
[that fix](bugs/late-outcomes-confirmed-nothing.md) were undone. The frozen copy takes only `agreed` there, and Q15 broke in none of its runs.

Of the project's 45, **one broke**. `doctor`'s record held, and the checker missed none of its alterations.

| Scenario | Seed | Load | Verdict | Explained by |
|---|---|---|---|---|
| `api-port` | 1411 | 54 to 69 | Held |  |
| `cells` | 1411 | 37 to 103 | Held |  |
| `crowd` | 1411 | 57 to 77 | Held |  |
| `cut-edges` | 1411 | 46 to 60 | Held |  |
| `descriptors` | 1411 | 36 to 47 | Held |  |
| `edge` | 1411 | 54 to 76 | Held |  |
| `far` | 1411 | 36 to 70 | Held |  |
| `flaky-bucket` | 1411 | 33 to 89 | Held |  |
| `full-disks` | 1411 | 36 to 55 | Held |  |
| `given-up` | 1411 | 26 to 54 | Held |  |
| `hung-disk` | 1411 | 55 to 77 | Held |  |
| `lasting` | 1411 | 54 to 103 | Held |  |
| `lone-copy` | 1411 | 60 to 71 | Held |  |
| `lossy` | 1411 | 36 to 47 | Held |  |
| `lossy-host` | 1411 | 35 to 47 | Held |  |
| `mixed` | 1411 | 33 to 89 | Held |  |
| `move-archive` | 1411 | 8 to 43 | Held |  |
| `move-host` | 1411 | 46 to 55 | Held |  |
| `names` | 1411 | 36 to 50 | Held |  |
| `one` | 1411 | 43 to 103 | Held |  |
| `orders` | 1411 | 57 to 75 | Held |  |
| `private` | 1411 | 33 to 89 | Held |  |
| `rack` | 1411 | 8 to 27 | Held |  |
| `read-errors` | 1411 | 55 to 77 | Held |  |
| `reboot` | 1411 | 54 to 88 | **Broke** P8 | A6 |
| `removals` | 1411 | 8 to 37 | Held |  |
| `reports` | 1411 | 57 to 77 | Held |  |
| `retire` | 1411 | 8 to 38 | Held |  |
| `return` | 1411 | 46 to 77 | Held |  |
| `rotation` | 1411 | 44 to 70 | Held |  |
| `settings` | 1411 | 38 to 103 | Held |  |
| `seven` | 1411 | 37 to 103 | Held |  |
| `sick` | 1411 | 54 to 103 | Held |  |
| `slow-links` | 1411 | 50 to 67 | Held |  |
| `snapshots` | 1411 | 36 to 76 | Held |  |
| `stale` | 1411 | 54 to 88 | Held |  |
| `stormy-moves` | 1411 | 8 to 44 | Held |  |
| `three` | 1411 | 54 to 98 | Held |  |
| `transfers` | 1411 | 41 to 103 | Held |  |
| `twins` | 1411 | 8 to 37 | Held |  |
| `two-old` | 1411 | 33 to 37 | Held |  |
| `two-wiped` | 1411 | 69 to 88 | Held |  |
| `unreadable-log` | 1411 | 71 to 77 | Held |  |
| `upgrade` | 1411 | 36 to 47 | Held |  |
| `wrong-disks` | 1411 | 8 to 33 | Held |  |

Of the frozen copy's 17, **two broke**.

| Scenario | Seed | Load | Verdict | Explained by |
|---|---|---|---|---|
| `api-port` | 1411 | 25 to 27 | Held |  |
| `cells` | 1411 | 32 to 89 | Held |  |
| `crowd` | 1411 | 24 to 39 | Held |  |
| `edge` | 1411 | 25 to 36 | Held |  |
| `lasting` | 1411 | 25 to 54 | Held |  |
| `one` | 1411 | 27 to 74 | Held |  |
| `orders` | 1411 | 25 to 39 | Held |  |
| `reboot` | 1411 | 25 to 39 | **Broke** P8 | A6 |
| `reports` | 1411 | 25 to 39 | Held |  |
| `return` | 1411 | 12 to 39 | Held |  |
| `seven` | 1411 | 27 to 89 | **Broke** Q12 | (a) |
| `sick` | 1411 | 27 to 69 | Held |  |
| `snapshots` | 1411 | 33 to 89 | Held |  |
| `stale` | 1411 | 26 to 46 | Held |  |
| `three` | 1411 | 25 to 47 | Held |  |
| `two-old` | 1411 | 35 to 41 | Held |  |
| `two-wiped` | 1411 | 26 to 32 | Held |  |

- (a) A pause was sent to three nodes during a partition. After one had answered, a resume was given, and another of the pauses was saved ahead of it. The resume got the 409 that
  [the season's page](../docs/backend/officials.md) documents, and the match stayed paused. The frozen copy allows no such answer.

## The last whole checks, at deec643b

Since this commit the servers have had [one small fix](bugs/a-returned-segment-was-called-lost.md), and one file was split in two. The scripts were those of the independent reviews, and no run was repeated.
The machine's load was 40 to 110 on 32 cores, and stalls set aside 89 late turns and inputs, so these runs are weak evidence that the time limits hold. The project's check of Q15 again takes only `agreed` for an outcome that was given in play.

| Check | Result |
|---|---|
| The project's check of the promises, seed 1421 | 44 of 45 held. **`reboot` broke P8** (A6) |
| `doctor`, seed 1421 | **It did not finish.** The checker caught 34 alterations. The next needs a match that goes on from a replay, and with this seed its run has none, at 6a5aa35d too |
| The frozen copy, seed 1421 | 15 of 17 held. **`reboot` broke P8** (A6). **`lasting` broke Q12,** with the documented 409 for an order that another had overtaken |
| The independent audit, seed 1421 | All four scripts passed |
| The reviews' 128 reproductions that need no quiet machine | 125 passed. **A6 shows.** L5's `retired_feed` and S16's `many_streams` set no scene |
| Copies of those two and of X7's `listing`, adapted only in their set-up, and their controls | Passed |
| The reviews' fuzzing of processes (three cases) and soak of the storage (four seeds), from seed 1799245416 | Passed |
| The README's first command | Played its matches |
| 108,540 new seeds, in 21 modes and mixes | **7 failed,** as below |

| Seed | Mode | What it showed |
|---|---|---|
| 1070002421 | `--mix plain,losses,forget` | [An era was begun twice](bugs/a-forgotten-era-is-begun-again.md). It is open |
| 1070005055 | `--officials` | [An empty group needed an order](bugs/a-lost-founding-stops-beside-a-new-host.md). It is open |
| 1070021937 | `--snapshots --late-votes` | [A new cell needed `init`](bugs/an-unused-key-group-needs-init-beside-a-new-host.md). It is open |
| 1070025361 | `--officials --quitters` | The match played, but its script ended 0.8 s after the limit, having waited 17 s for a silent player to be dropped. A check that allows for that wait would be looser, so it is unchanged, and the seed still fails |
| 1070047218 | `--mix churn,forget` | [Turns were called lost just after a disk that had them had returned](bugs/a-returned-segment-was-called-lost.md). The seed now passes |
| 1090007224 | `--mix churn,damage,officials` | The checker called an input unsent (P6). It had been sent, with the same bytes, but the SDK holds its trace back until a slow game has loaded its snapshot. The checker is unchanged, and the seed still fails |
| 1070054070 | `--snapshots --late-votes` | The checker counted a backer's change of mind against a snapshot that had been served 3 s before it (P16), since a stall had kept it within ten turns. The spectator was told with the next turn, as is promised. The seed fails at 6a5aa35d too. The checker is unchanged |

After that fix, 6,000 more seeds ran in six modes with damaged and forgetful disks. [One failed](bugs/a-replica-waits-after-many-rollbacks.md), as it does without the fix.

The project's check then ran once more on the final servers, with seed 1431, at a load of up to about 50. `doctor` held, and so did 43 of the 45 scenarios.

- **`reboot` broke P8** (A6).
- **`return` broke P8:** one match stood paused for 5.9 s, until it was ended. A pause and a later resume, neither with `pause_orders`, had both waited at a host for some seconds, and the pause had meanwhile been repeated at another.
  Both then got a 200, and both answers said that the match was paused. That fits the first pause being carried out just after the resume, which [only `pause_orders` prevents](../docs/backend/officials.md). We read this from the record, and did not reproduce it.

The eight reproductions that need a quiet machine, other than the bursts, passed on those servers, X7's as its adapted copy.

## Seals and holds, from b052305f on

An independent review added Q111 to Q126, and the scenarios `seal`, `backups`, `power-cuts` and `zone`. Until seed 2213 the machine's load was 70 to 350 on 32 cores, so those
runs say little about the time limits. No turn changed, and no match was cut off without a loss. Each run is listed once.

| Commit | Build | Seed | Held |
|---|---|---|---|
| b052305f | debug | 2203 | `two-wiped`, `two-old` |
| b052305f | debug | 2205 | `wrong-disks`, `stale`, `power-cuts`, `three` |
| b052305f | release | 2206 | `unreadable-log`, `rack`, `removals`, `full-disks`, `retire`, `lone-copy`, `twins`, `stormy-moves`, `move-archive`, `move-host`, `read-errors`, `hung-disk`, `snapshots`, `flaky-bucket`, `orders`, `reports`, `one`, `rotation`, `sick`, `names`, `api-port`, `private`, `edge`, `descriptors`, `lasting` |
| b052305f | release | 2207 | `upgrade`, `lossy`, `far`, `cut-edges`, `slow-links`, `crowd`, `lossy-host`, `return`, `transfers` |
| 437cc04b | debug | 2208 | `backups`, `seal`, `three`, `cells`, `power-cuts`, `zone`, `seven`, `wrong-disks`, `stale`, `two-wiped`, `two-old`, `settings` |
| bcc0adc9 with the fix of (i) | debug | 2209 | `given-up`, `stormy-moves`, `seal`, `upgrade` |
| bcc0adc9 with the fix of (i) | debug | 2210 | `given-up`, `seal` |
| bcc0adc9 with the fix of (i) | debug | 2211 | `seal` |
| bcc0adc9 with the fix of (i) | debug | 2212 | `seal` |
| bcc0adc9 with the fix of (i) | debug | 2213 | `stale` |
| 46c31c97 | debug | 2214 | `wrong-disks`, `seal`, `given-up`, `power-cuts` |

| Scenario | Commit | Seed | Result | Why |
|---|---|---|---|---|
| `backups` | b052305f | 2205 | **Broke** P3, Q7, Q9, Q24 | (a) |
| `seal` | b052305f | 2205 | **Broke** P3, Q7, Q9, Q24 | (a) |
| `reboot` | b052305f | 2205 | **Broke** P8 | A6 |
| `given-up` | b052305f | 2205 | **Broke** P3, Q1, Q7, Q9, Q16, Q114 | (a), (b), (d) |
| `backups` | b052305f | 2206 | **Broke** Q6 | (c) |
| `cells` | b052305f | 2205 | **Broke** P10, P13 | (b) |
| `seal` | b052305f | 2206 | **Broke** P10, P13, Q24 | (b), (e) |
| `zone` | b052305f | 2206 | **Broke** P10 | (b) |
| `zone` | b052305f | 2205 | **Broke** Q1, Q11 | (f) |
| `upgrade` | b052305f | 2205 | Could not run | Stopped: a new cell now begins in format 2, so the scene was not set |
| `given-up` | b052305f | 2206 | Could not run | Stopped: (b) |
| `seven` | b052305f | 2205 | **Broke** P10, P13, Q1 | (b) |
| `mixed` | b052305f | 2206 | **Broke** P8 | (g) |
| `settings` | b052305f | 2206 | Could not run | Out of time, after breaking Q1: (h) |
| `given-up` | b052305f | 2207 | **Broke** Q16, Q112 | (d), (i) |
| `seal` | b052305f | 2207 | **Broke** Q3, Q24, Q112, Q114 | (e) |
| `given-up` | 437cc04b | 2208 | **Broke** Q112 | (i) |
| `mixed` | 437cc04b | 2208 | **Broke** P8, Q1 | (g), (j) |
| `backups` | bcc0adc9 with the fix of (i) | 2209 | **Broke** Q7 | (k) |
| `backups` | 46c31c97 | 2214 | **Broke** Q7 | (k) |

Eleven more were stopped after two minutes with no verdict, since they shared about three cores: `three`, `stale`, `wrong-disks`, `cells`, `seven` and `upgrade` with seed 2203, and `given-up` and the four new ones with 2204.
The runs of seeds 2203 to 2205 sent no `Loaded`, so their ranked matches served no snapshot.

- (a) The checker's first draft took the last turn of a prefix for the match's end. Judged again, `seal` held.
- (b) The recorder was stalled for over half of the run, and its clients could not finish a handshake in time. In `seven` the statuses showed the matches playing meanwhile. Most of `given-up`'s 80 stranded clients now leave, as they all did before.
- (c) **A match that was made after unnoticed backups got a 404,** though its players returned. It now gets a 409, and they are told of a cut-off.
- (d) **The players of a group that was given up with no trace were never told.** They now get `NoSuchMatch`.
- (e) The new script was wrong. Its load ended while groups stood still, and it gave up on `health` after 3 s, which takes longer beside two dead hosts.
- (f) Wiping both disks of one zone needs `accept-archive`, as the runbook says, though the other zones have everything. The script now gives that command, and nothing may be lost by it.
- (g) A retried `reissue` revoked the substitute's pass, so one seat stayed away from a hold. The match resumed 31 s and 34 s after the faults had ended. The hold's documents allow that, and P8's 30 s do not. The check is unchanged.
- (h) A host's loss was accepted while two others rebooted. It returned, and was wiped before it had compared folders. The archive rightly could not rule out a loss, and one held match that no seat had confirmed waited for `accept-archive` too. That rule of the archive is as in d10dfc9b.
- (i) **[Clients were told of a backup's shorter cut-off.](bugs/clients-were-told-of-a-backups-cut-off.md)**
- (j) **Open: `health` may pass too early after a wipe.** Host 2 was wiped, `health` passed 3.6 s after its start, and it lost power 0.1 s later. Host 4 was wiped 7 s after that, and then waited for `accept-archive`. No wrong answer was given.
  From reading, `restore_problem` leaves out a blank disk that still counts as old for 2 s, as in d10dfc9b. We did not reproduce that.
- (k) **Open: a held status can be stale.** A match had ended and been archived after the backups. For about 1.5 s after the restore its status was `playing` and `held`, with 38 of its 53 turns, until its room had asked the archive.

**What changed in the check.** `given-up` wrote off every match that was at stake. Those now keep every check of the history but that the replay is whole, and `cut_checks.py` adds their own.
After a loss, no create from before it is retried, since a seal forgets keys. The load's replays may be short in the three scenarios that lose turns. `upgrade` starts its cell in format 1.
`doctor`'s nine new alterations of a seal were all caught, on the record of seed 2206, and so were the other 34, with seed 2213. One of them first showed that the checker crashed on a cut-off that nothing had put at stake.

**The reviews' 128 reproductions, at b052305f:** 117 passed. A6 shows, and L5 and S16 set no scene, as before. T2 expects a match to go on after a loss.
M4, M5 and M8 send no `Loaded`, and C1's `slow-tls`, C2, C3 and C4 use the C library's old structures. Those seven passed with only that adapted.

## After the last fixes, at 54a56a3f and 1f191056

Another independent review repeated the check with seed 2301, at a load of 50 to 160 on 32 cores. No turn forked, no match lost a turn without a lost disk, and none got a second result.
54a56a3f was a release build. 1f191056, a debug build, has three later fixes of the servers, and only four scenarios ran on it.

| Commit | Held |
|---|---|
| 54a56a3f | `backups`, `given-up`, `seal`, `power-cuts`, `zone`, `two-old`, `wrong-disks`, `upgrade`, `two-wiped`, `unreadable-log`, `seven`, `cells`, `rack`, `stale`, `twins`, `removals`, `lone-copy`, `stormy-moves`, `one`, `retire`, `flaky-bucket`, `settings`, `orders`, `full-disks`, `move-archive`, `snapshots`, `move-host`, `api-port`, `sick`, `edge`, `rotation`, `read-errors`, `hung-disk`, `reports`, `names`, `lasting`, `cut-edges`, `private`, `slow-links`, `descriptors` |
| 54a56a3f, with `--control` | `backups`, `seal`, and `given-up` after (m) |
| 1f191056 | `seal`, `given-up`, `power-cuts` |

| Scenario | Commit | Result | Why |
|---|---|---|---|
| `three` | 54a56a3f | **Broke** P8 | (g) again: one match resumed 34 s after the last fault had ended |
| `reboot` | 54a56a3f | **Broke** P8 | A6 |
| `mixed` | 54a56a3f | **Broke** Q15 | (l) |
| `given-up --control` | 54a56a3f | **Broke** P18, Q1, Q11, Q16 | (m) |
| `backups` | 1f191056 | **Broke** Q24 | (n) |

`far`, `lossy`, `lossy-host`, `crowd`, `return`, `transfers` and `doctor` were not run.

- (l) The checker is wrong, and unchanged. A reissue took effect, but its tries got a 503, a 409 or no answer. The result rightly names the substitute, which the checker allows only after a 200.
- (m) The script was wrong. It sent away the players of 70 matches that survive in a control, and a power cut then held those, as documented. The control now keeps them. The review that changed this also ran it, and nobody else has checked the change.
  That record showed a real fault: **a held match's replay got a 409, where the documents promise a 503.** The checker allows both. 1f191056 fixes it, and `power-cuts` then recorded 39 such 503s.
- (n) The checker is wrong, and unchanged. Two of the load's spectators joined a match after the restore, got all 160 turns that were kept, and were told of the cut-off. The load's record does not mark cut-offs, so P3 wanted the lost turns too.

**Checks that were restored,** before these runs. `given-up` again compares every node's bytes of each replay. Controls again retry earlier creates (Q4). After a real loss those are still not retried, since a seal may forget keys, so Q4 is narrower there than at d10dfc9b.
`no_turn_changes_however_many_disks_forget` again allows at most one unnoticed rollback, and passes.

**Other runs, at 54a56a3f.** `scripts/upgrade d10dfc9b` kept every promise. In `ironfield dev`, all three matches played on through a killed leader.
The reviews' reproductions passed: a lost zone's archive, an unread etcd, a bucket that refuses all, one that ignores conditions, a removed marker, and seven from the field.
d10dfc9b's bots played over TCP and UDP through restarts, with late turns (P10) over UDP at a load of 150, which that reproduction allows.
The one of gateways at new addresses passed with no bot connected: nodes on one kernel now count as one machine, so `league --edges gateways` found no edge. A second start, to learn that, was stopped. With a `--machine` for each node, 200 of 200 players reached the other gateway.

## After zones, tablets and the faster paths, up to 1c35a65b

An independent review read the changes since 3b64d74d, other than those to seats and saves, and repeated the check. The machine's load was 40 to 240 on 32 cores. No turn changed in any run.

| Commit | Seed | Result |
|---|---|---|
| 95b320f5 | 2401 | 26 of 49 held. **11 broke Q10** (o), and `reboot` P8 too (A6). **8 broke time limits,** three of them Q1 too (p). 4 ran out of time |
| c8b89339 | 2402 | Twelve of those 23 were run, and ten held. **`return` broke P10** (p) **and Q24** (q). **`lossy-host` broke P8** (r) |
| 1c35a65b | 2411 | 48 of 49 held. **`reboot` broke P8** (A6). Stalls set aside 69 late turns. The checker missed none of `doctor`'s alterations |

- (o) The checker did not read a replay's occupancies. It now does. (l) and (n) are mended too, and `zone` gives no command. Nobody else has checked these changes.
- (p) The recorder was stalled for 33 to 158 s of each run. In `far` and `wrong-disks` one short match stood still, and we deleted those records before finding out why. One of `return`'s bots missed its match's end, for no known cause.
- (q) A bot that loaded its snapshot in its last step recorded its hashes, but not its turns. It now records both. That has no test.
- (r) **Not explained:** three players waited 2.8 to 3.6 s, and the recorder's longest stall was 0.6 s. In three runs each, side by side, the longest wait was 2.2 s before these changes and 2.0 s at 3917ffd3.

**Found.**

- Tablets of idempotency keys never expired, so after 500,000 keyed creates a busy cell would have refused every other. That is fixed.
- `damaged-tablets` stops a group inside the fault model, in one seed of 120. The simulator does not count a tablet as a piece, so that seed may have destroyed every copy of one. The story does not.
- `lone-zone-gives-up-another` was reproduced on real processes. Without the command, a zone that is cut off still makes and ends matches, but archives none.
  If it is then wiped they get a 503. So the fault model allows a zone's wipe only while `health` passes.

**Other runs.** The scripts of the first five are not kept.

| What | Result |
|---|---|
| A zone is wiped as another returns or loses power, and readers keep reading the feed from its start | Held |
| TLS and WebSocket with key updates, padding and cuts anywhere, and 27 kinds of bad or closing record and frame. Node with each suite and resumption, and Chromium | Held at 95b320f5 |
| UDP that loses, reorders, repeats and garbles, amid faults, laggards and floods. The two raw senders amid faults | Held at 1c35a65b. Three earlier runs broke Q1, or P10 and P13, as in (p) |
| 12,416 keys are retried amid faults, and 9,821 through an upgrade from d10dfc9b, wipes and damage | Held, with a bucket. Four earlier tries were spoilt by the script or the load. In one, a folder of 7,000 matches took over a minute to refill |
| d10dfc9b's bots on all four transports through restarts, at 3917ffd3. `scripts/upgrade d10dfc9b`, at 1c35a65b | Held |
| `sick-hosts` and `large-cell`, which now expect seals and holds, three times each | **None passed.** The last, at c8b89339, broke only time limits: P10 once in the first, and P10, P11 and P13 in the second, beside stalls of the recorder |

The checks that others changed are as strict as before, or follow a documented change. The exception is the test of an upload's window behind a sender that paces, which wanted 32 chunks and now wants over 12.

## Regions, decommissions, the cheap feed and broadcasts, at 409dab94

An independent review listed their promises as Q127 to Q133, and added the scenarios `regions` and `fleet`. Reading the code led to four bugs, each then shown on real processes:
[a second match for a key](bugs/two-cells-each-had-a-region-to-itself.md), [a search that missed matches](bugs/search-missed-matches-without-a-leader.md),
[a wipe that passed for a lifecycle rule](bugs/slowly-emptied-bucket-passed-for-a-rule.md) and [turns on an expired ticket](bugs/cache-served-turns-on-an-expired-ticket.md). The scenarios found none of them. The machine's load was 40 to 230.

| Run | Result |
|---|---|
| `regions` | The first broke Q128 by its own mistake: a page of one match never reaches the dead cell. With that mended, seeds 1 and 2 held after the fixes |
| `fleet` | The first broke Q129: with folders, two hosts that died 20 s apart blocked each other's removal. A dead host's files are copied again only after a minute, so the two may have had last copies. The runbook now says so, and the deaths are 75 s apart with folders. Seeds 1 and 2 then held, and 1 and 4 after the fixes |
| `private` | Held, so etcd with certificates works over gRPC |
| 635 keys through an upgrade from d10dfc9b, with a closed cell, and an old and a new one added. Its script is not kept | No second match. Q10 broke, since the new build shows two more fields. Apart from those no result changed |
| `flaky-bucket`, `zone` and `seal`, with the new readers added | The first two held. `seal` broke Q132 once in each of two runs: for [a match that had been given up](../docs/known-issues.md), and by asking for a live match that had just been cut off. Earlier runs of `zone`, `seal` and `snapshots` starved their recorders, and were stopped |
| `deploy/league/rehearse`, ten machines, twice | Each had one request for passes fail, of 12,415 and 15,356. **Both missed their limits on time,** and matches were still being loaded after the start. The first, on shared cores, had 205 failed joins. The second, on eight cores of its own, had none |

The changed checks are as strict as before, with three exceptions. The test of a new cluster's first search now makes its 500 creates in turn, so nothing bounds the calls of a burst that comes before the cells have met.
`scripts/day` sends a new key to the node that refused, as the API's page asks, so its figure does not cover a backend behind a load balancer. The simulator's allowances for viewers change nothing for other clients, but it judges a viewer's lag by the turns that have arrived, and not its pace.

## Desyncs, timelines and the quicker failovers, up to 820bb977

An independent review read these changes, tried them as a cheat, and repeated the check. The machine's load was 40 to 180. No turn changed in any run.

| Commit | Seed | Result |
|---|---|---|
| 0a03058a | 3101 | Stopped after 11 scenarios, of which **four broke time limits,** and three of those Q1 too (s) |
| 0a03058a | 3101 | 47 of 49 held. **`reboot` broke P8** (A6), **and so did `seven`** (t). Stalls set aside 33 late turns and inputs |
| 820bb977 | 3102 | 46 of 51 held. **`reboot` broke P8** (A6), **and so did `stormy-moves`, `full-disks` and `settings`** (t). **`seven` broke Q1** (u) |
| dbf4b984 | 3103 | Ten scenarios only. Eight held, `fleet` was stopped unfinished after 320 s, and **`regions` broke Q128** (v) |

- (s) The kernel shared the cores out by process session (`sched_autogroup_enabled`), so eight scenarios had one build's share. One recorder waited 136 s for 35 s of processor time.
  The later runs gave each scenario its own, with `setsid`, and those four held. This may explain (p) too.
- (t) A held match resumed 30.5 to 34.5 s after the last fault. P8 allows 60 s if a seat stays away, and the checker, which is unchanged, only 30.
  Each time the audit's own overlapping reissues, which have no key, had left seat 0 without a player whose pass was valid.
- (u) Host 8's loss was accepted while host 6 had no power, and host 8 was wiped 1.3 s after its return. That is two faults, and the feed's end then waits for an operator. The cause was read from the logs and the code, and not reproduced. It is the known issue `wipe-after-accepted-loss`.
- (v) A listing did not name a cell that had been cut off. The scene adds three hosts just after it lays that cut, which therefore leaves them out, and it may ask one of them.
  That was read from the code: the log does not say which node was asked. The scene is unchanged, and was not run again.

**Found and fixed:** [liars could hold up another seat's flag](bugs/flags-filled-a-large-match.md), [two gains from a forged reload](desyncs.md#reloading-must-give-a-cheat-nothing), and timelines that blamed sound players around a change of leader.

| Other runs | Result |
|---|---|
| 30 matches with a planted bug or a forging majority, some seats on the SDK of d10dfc9b, amid 17 kills and freezes. Twice, with a script that is not kept | Every seat ended in step, no input was lost, and all evidence and rulings were right. Players were blamed for 62 of 538 stalls, and for 15 of 583 after 321ef1a1. Most of those were reported to the next leader, which 820bb977 mends; it was not run again. A slow reload still counts as the player's |
| `scripts/upgrade d10dfc9b`, at 0a03058a | Held |
| `cheaters.toml`, at 0a03058a | None of 128 divergences was missed. **It broke P10 and P11,** with bots that ran up to 650 ms late |

The changed checks of forgeries, Q10, Q15, Q24, timelines, departures, pairs and pushed crowds are as strict as before, or follow a documented change. Two are laxer: `fleet` with deaths 75 s apart,
and the test of a slowly emptied bucket, which may now give `accept-archive` twice.

## Checks that were restored, at 9a2c5a3b

Each scenario was run once with seed 1, and held.

| Check | What it now requires | Scenarios |
|---|---|---|
| Creates after a loss | Every key that a sound disk has is retried, and must get its own match, even if that is cut off | `given-up`, `seal`, `backups` |
| The load's replays | One may be short only if the feed has its cut-off | The same |
| A held match's replay | It gets no 409 between two statuses that say it is held at one turn, nor after a loss that cuts it off | Those, and `power-cuts` |

Two scenarios failed first, since they had fallen behind the product:

- `given-up` wanted a 404 for a match that a sealed group has no trace of. The API now documents a 409, which is allowed for the same matches, and from the same moment.
- `backups` needs backups that nothing exposes, and the bucket's [records](witness.md) now stop its groups. It deletes those records with the restore, and keeps every check.

`fleet` still has 75 s between its deaths with folders. With 20 s, both removals wait (Q129), since folders are copied again only after a minute. We tried copying them after `replace_after_s`.
Both hosts were then removed in 15 s, but their successors on empty disks waited for `accept-archive` (Q1). That was not traced, so the change was left out.
One run of the unchanged build and scenario kept Q1 and Q129. It broke Q130 with a refused connection, apparently by asking the gateway that it had killed.

## One store and the ledger of seats, from b7ac1e54 to 994651ff

An independent review repeated the check on an optimised debug build. The machine's load was 90 to 190. **No turn changed, and no answer was wrong, in any run.** It found two faults of time, which are fixed:

- A fork that was made just before the store hung gave its players nothing for 10 s. They now play from the seed after 2 s.
- Four forks that waited for the store took all of a key's slots for uploads, so a create from a replay waited too. Forks now have slots of their own.

| Commit | Held, with their seeds |
|---|---|
| b7ac1e54 | `seats` 41379, `flaky-bucket` 26131, `power-cuts` 21105, `three` 41250, `seal` 28867, `backups` 25497, `cells` 37476, `large-cell` 32259 |
| 0cec27cc | `move-archive` 32595, `retire` 28906, `given-up` 33763, `upgrade` 17397, `fleet` 35675, `pairs` 29166, `sick-hosts` 36478, `churn` 31944, `old-disks` 14802 |
| 78d54857 | `stale` 19771 and 601, `two-wiped` 10451, `two-old` 36113, `zone` 34315, `stormy-moves` 22105, `snapshots` 16392, `regions` 26311, `reports` 37963, `one` 34501, `mixed` 28655, `full-disks` 23531, `rack` 22151, `settings` 41397, `removals` 14106, `wrong-disks` 23478, `seal` 601 |
| 994651ff, with the forks' slots | `power-cuts` 10116, `seal` 40371, `flaky-bucket` 36611, `three` 16147, `forks` 503 and 504, `strangers` 18833 |

The other scenarios were not run. These runs failed:

| Commit | Run | Broke | Why |
|---|---|---|---|
| b7ac1e54 | `forks` 501 | P8, P10 to P12 | The fork's wait of 10 s. The rest was the script's: it did not record a suspension as a pause |
| b7ac1e54 | `forks` 501 | | Stopped after 30 s, since that build had no `sealed=true` |
| b7ac1e54 | `singles` 27865, `old-disks` 14802 | Q1, and in `singles` Q3 and Q24 | Stopped unfinished. Four runs shared one process session, as in (s), and the witness saw stalls for nearly all of the time |
| b7ac1e54 | `upgrade` 17397 | P10, P13, P16, Q1 | Starved in the same way. An honest seat was dropped, so the colluders were a majority of those in play, which P16 does not cover |
| b7ac1e54 | `churn` 31944, `old-disks` 14802 | Q1, Q63 | The scripts no longer gave `accept-damage --untraced` after two lost disks. `churn` also had 8 late turns |
| b7ac1e54 | `singles` 27865 | P12, Q19 | 145 late turns. It also had no power cut yet, so it left P1 untried |
| 0cec27cc | `singles` 27865 | P8, P10 to P12 | 48 late turns. The worst, of 2.3 s, came while the recorder itself stalled for 1.4 s |
| 0cec27cc | `strangers` 18833, `large-cell` 32260 | P12 | 3 and 5 late turns, of about 0.3 s |
| 0cec27cc | `rot` 39274 | | It held, but left P1 and P8 untried, as `strangers` did P1. Both are now excused from those, which `sick-hosts` and `singles` try |
| 0cec27cc | `forks` 501 | Q12 | The check's mistake: a late copy of an assignment rightly got a 409, since its player had been replaced. The record holds with that mended |
| 78d54857 | `forks` 501, 502 | Q138 | The forks' slots. 502 had a new step that provokes it, and broke in all three outages |
| 994651ff | `forks` 501 | Q141 | The model's mistake: a fork that names its `players` gets no later substitute. The record holds with that mended |
| 994651ff | `singles` 27865 | P12 | Two players got one turn 252 ms late, where 250 are allowed |

The witness's stalls explain every late turn that is counted above, but on so busy a machine they would explain most things. **`singles` has yet to hold,** and needs a quiet machine.

`doctor` caught all 13 doses on a record of `forks`. On `stale` 601 it could not try Q23, since that run resumed no match. On `seal` it missed one dose for Q114:
every client of a sealed match is now told without a `Welcome`, and is owed no turns. That dose now also marks its client as welcomed.

### What the merge of the two audits had lost

| audit/independent required | After the merge | Now |
|---|---|---|
| No stall excuses a late turn | The witness could set one aside | Its scenarios are strict again |
| Each script tries P1 to P18 | Only a whole run had to | Each does, but for those that it names |
| 1,500 bots, which must still be there after the faults | 300 to 1,100, counted once before them | 1,500, counted after each fault of `singles` |
| Fourteen kinds of single fault, each with a racing create and end, a whole cell in 30 s, and 300 ms for a drain | A random choice, with 60 s and no race | `singles` |
| A gateway that joins late, and then loses power | Nothing | `singles` |
| A single fault in `churn` and `large-cell` | Nothing | Restored |
| Every replay from every host | Twice, from any node | From every node, for the first 40 matches |
| `accept-loss` gets a 200. Every live match on both lost hosts is cut off, and its clients are told in 30 s | Any final answer, and one group's matches | Restored |

Three differences remain. The bots stop after 60 to 130 s, where they ran throughout, since their own record is now checked and they give up in a long outage.
`large-cell` has the lost hosts return with blank disks or with their own, by its seed, and not both. And Q4 allows one spare match across the seal of a key group, as the guarantees do.

## The round's features together, from 0b6e0ff8

An independent review repeated the whole check on release builds, and added the scenario `together` and Q150 to Q161. The machine was shared, and its load was 100 to 470.

| Commit | Run | Outcome |
|---|---|---|
| 0b6e0ff8 | All, seed 8101 | Stopped after 13 scenarios, of which 11 held. **`cells` broke Q1, and `reboot` P8, P13 and Q24** (v) |
| 0b6e0ff8 | All, seed 8102 | 56 of the 60 older scenarios held, and none was stale. **`reboot` broke P8** (A6). **`lossy-host` broke P8, `strangers` P8 and P10, and `singles` P8, P10 and P12** (w) |
| 0b6e0ff8 | `together` 1, 2 and 8102 | Did not finish. The script started its joining hosts as gateways, and run 1 was starved too (v) |
| 0b6e0ff8 | `together` 3 | Held. The bots' own record was not checked, since the script did not yet wait for them |
| 0b6e0ff8 | `together` 4, with the bots of 0.3 | **Broke Q6** (x) **and P7** (y) |
| d3e8888e | `together` 7 | **Broke Q6** (x) **and P7** (y). It also broke P3 and Q16 by the script's mistake: a player restarted with a pass of the lost cell, whose edges were all gone |
| 4923f88b | All, seed 8103, nine at a time, at a load of 25 to 80 | 58 of 61 held, with no loss and no wrong answer. **`reboot` broke P8** (A6), **`together` broke P7** (y), and **`seats` ran out of time** (z). No late turn was set aside, and `singles` held |
| 70084383, whose server differs from that only in the timeline's blame | `together`, `one`, `power-cuts`, `singles` and `forks`, seed 8104 | All five held |
| 70084383 | `seats` 8103 | Stopped after 290 s, **unjudged again.** It logged nothing after its faults of second 83 |

- (v) The kernel shared the cores out by session, so a scenario got 0.6 of the 2 cores that it needs. Each node now has a session of its own. `reboot`'s P8 is A6.
- (w) The machine's load. The witness's stalls explain each of the 89 late turns of the two strict scenarios, which set none aside. In `lossy-host` nine players waited up to 2.6 s, and the witness saw stalls for 12 of those 20 s.
- (x) **A wrong answer.** Two requests for the replay of a lost cell's match got a 404. The host looked for the replay just before the match was rescued, and for its status just after. 59a6357b fixed that, and the one run since then had no 404.
- (y) An input that named a turn 5 s ahead waited 2,054 ms. The room caps such a wait at a second from the input's arrival, and a rebalancing had handed the input to a new leader, which began that second again. In run 7, two inputs waited up to 2,080 ms. In run 8103 ten were late, by up to 3,020 ms after two handovers a second apart. It is [a known issue](../docs/known-issues.md#far-input-waits-twice), and the check is unchanged.
- (z) Three of five hosts lost power just after three forks were requested, which the script ends without ever joining. The logs show that their groups were held, and that `end` got a 503 for the eight minutes that were left.
  That fits the documented ten minutes for a match that no player confirms. The record and the 503s' texts were lost with the run, so **nothing in it was judged**. The script is unchanged.

**The new checks can fail.** `doctor` caught each of its 14 doses on a record of `together`. One dose was missed on a second record, whose match had been aborted, so it now alters a fork. Its older doses were not repeated. Two runs had the script sabotaged:

| Sabotage | What was noticed |
|---|---|
| One lean turn in 1,000 has a bit flipped | Q150, 68 times |
| Inputs are sent without their `not_before` | Q151, 16,026 times |
| A lost cell may lose only 1 s of turns | Q156 and Q112 |
| `remove_after_s` is 900 | Q1, since the dead host stayed. That run then ran out of time |
| Another host is starved | Q152, which a stall of the machine set aside. On a busy machine that check proves little |
| `--no-balancing` | Nothing, since new matches evened the load out in 84 s. Q155 now also requires that a replica moves, unless the load is even within a minute |

**The guarantees' rewrite dropped no promise.** They were compared with their text at e40bdcb6 and at fd37aaa1. [The list](../audit/promises/LIST.md#promises-added-at-0b6e0ff8) has the four that were narrowed.
