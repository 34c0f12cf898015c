# Bytes: repeat only what a path's losses justify

## The problem

A studio pays for the bytes that its servers send. An independent review found that a turn of about 50 bytes left
as a UDP packet of about 230. Each packet repeated everything unacknowledged, and clients acknowledge rarely, so
most of a packet was turns that had arrived long ago.

The targets, for each turn sent to a player and with IP headers and standbys counted, were at most 150 bytes on a
clean path and 300 at 1% loss. On a path of 80 ms, command p99 had to stay within 220 ms at 1% and at 5% loss.

## The options

These are the server's choices. A client repeats and duplicates as before, since its bytes are not billed. The
figures are from simulated time: 600 minutes of play for each cell, on a path of 80 ms with 20 ms of jitter, with
turns of 51 bytes and an idle standby. Commit `593450d` has every scheme, and the next commit removed all but one. To
repeat a row, check it out and run
`SCHEME=0 cargo run --release -p ironfield-transport-udp --example transports -- loss`.

Bytes for each turn, by the loss each way and the length of a session:

| Scheme | Clean, 1 min | Clean, 20 min | 0.1%, 20 min | 1%, 1 min | 1%, 20 min | 5%, 1 min |
|---|---|---|---|---|---|---|
| 1. Before: repeat all, and duplicate after a loss | 251 | 250 | 394 | 457 | 482 | 481 |
| 2. No redundancy from the server | 107 | 107 | 108 | 109 | 110 | 114 |
| 3. Duplicate after a loss | 109 | 108 | 173 | 199 | 209 | 208 |
| 4. Repeat one packet after a loss | 108 | 108 | 131 | 147 | 152 | 152 |
| 8. Both, after a loss | 110 | 108 | 201 | 238 | 253 | 252 |
| 6. Repeat all and duplicate, after a loss | 110 | 108 | 255 | 314 | 336 | 335 |
| 5. Always repeat one; duplicate after a loss | 154 | 153 | 216 | 242 | 253 | 252 |
| 0. **Repeat one while in doubt; duplicate after a loss** | 128 | 109 | 213 | 242 | 253 | 252 |
| 7. The same, without short packets | 137 | 119 | 230 | 261 | 274 | 272 |

Command p99 in ms, and the share of minutes with no gap between turns over 250 ms:

| Scheme | 0.1%, 20 min | 1%, 1 min | 5%, 1 min | 1%, outages of 30 ms | 5%, outages of 30 ms | 1%, outages of 150 ms |
|---|---|---|---|---|---|---|
| 1. Before: repeat all, and duplicate after a loss | 196; 99.8% | 197; 100.0% | 202; 98.5% | 233; 82.5% | 377; 27.7% | 338; 23.2% |
| 2. No redundancy from the server | 197; 54.5% | 291; 1.0% | 383; 0.0% | 320; 0.7% | 436; 0.0% | 393; 5.2% |
| 3. Duplicate after a loss | 196; 79.0% | 197; 41.8% | 205; 17.0% | 307; 0.8% | 409; 0.0% | 376; 6.8% |
| 4. Repeat one packet after a loss | 196; 75.5% | 208; 35.3% | 289; 15.7% | 256; 22.8% | 399; 5.3% | 396; 12.3% |
| 8. Both, after a loss | 196; 79.0% | 197; 43.8% | 202; 73.0% | 248; 26.2% | 390; 9.7% | 371; 12.5% |
| 6. Repeat all and duplicate, after a loss | 196; 79.0% | 197; 43.8% | 202; 73.2% | 250; 26.0% | 385; 9.0% | 358; 12.3% |
| 5. Always repeat one; duplicate after a loss | 196; 99.8% | 197; 100.0% | 202; 90.8% | 237; 77.7% | 389; 16.0% | 371; 20.7% |
| 0. **Repeat one while in doubt; duplicate after a loss** | 196; 97.7% | 197; 97.3% | 202; 90.8% | 237; 75.7% | 389; 16.0% | 373; 18.7% |
| 7. The same, without short packets | 196; 97.7% | 197; 97.3% | 202; 91.5% | 236; 75.0% | 387; 15.3% | 376; 19.5% |

## What we chose, and what it costs

We chose scheme 0. A path is *in doubt* for its first 256 packets, and for ten minutes after a loss.

**Our first choice was scheme 8, and it was wrong.** It met every target, because the targets speak of bytes and
of p99. But a path's first loss then costs a round trip, which is a visible hitch. At 1% loss that spoiled more
than half of the first minutes. Probation finds such a path before it is trusted, and costs a 20-minute match about
one byte a turn.

Scheme 5 is a little smoother still, but it misses the target on a clean path, where most bytes are sent.

The price is on bad paths. At 5% loss, 91% of minutes are smooth where 98.5% were, since a packet now repeats one
earlier turn and not five. **No scheme keeps p99 within 220 ms when loss comes in outages,** the old one included: an
outage takes a packet and its duplicate together. These figures leave out the SDK's hedged requests to the standby,
which are meant for such gaps.

## A standby has no history

A standby carries a ping every 5 s, so it learns almost nothing about its path, and then must deliver a `Fetch` and
a few turns at once. We could have given the transport a call that says "this matters". Instead the first eight
packets after any idle time of 2 s are protected. That needs no new interface, and covers joins and the end of a
pause too. It also duplicates each answer to a ping, which costs about one byte for each turn.

## Short packets

Beside its data a turn's packet had 28 bytes of IP and UDP headers, a tag of 16, and about 18 of ours. Most turns
have nothing to acknowledge, so they now carry 5 of ours: one byte for the kind and the packet number, one for the
kind of body, and the offset. That saves 10 bytes a turn on a clean path and 20 on a lossy one.

- The kind of body stays inside the encryption. The outer header is not authenticated, so if it decided how the
  body is parsed, anybody on the path could make a client read an acknowledgement as data.
- The offset stays whole. Two bytes of it would save one, but a late packet could then land in the wrong place.
- The tag stays whole. AES-GCM with a short tag is much weaker than its length suggests.

## On real processes

`scripts/wire udp --path internet --matches 30 --seconds 60 --loss N` plays `steady.toml` with standbys through a
path of 80 to 100 ms. The machine was busy with other work. Every run that finished is shown.

| Loss each way | Bytes for each player-turn | Command p99, ms | Smooth minutes |
|---|---|---|---|
| none | 115, 115 | 199, 206 | 100%, 100% |
| 1% | 243, 242, 244 | **366**, 202, 206 | **0%**, 100%, 100% |
| 5% | 250, 248, 248 | **372**, 210, 212 | **0%**, 100%, 96% |
| 5%, before this change | not counted then | **390**, 210, 214 | **0%**, 100%, 100% |

The bold runs were made at the same moment, and all broke P10 (keeps the rate). The old build did so too, which
points to a stall of the machine. The first run without loss met a bug in the script.

On a path under 10 ms a player-turn takes 100 bytes over UDP. In one small run each it took 106 over TCP and 138
over TLS. Servers send each other about 116 bytes for each match-turn, or 23 for each player-turn.

## Processor time: a miss

The target was 0.7 times the processor time of `a3b3c74`. We reached about 1.1 times, with standbys and heartbeats
that `a3b3c74` does not have. These are µs a match-turn at about `d87d501`, before hosts closed their turns in
cohorts. Four builds ran at once on an otherwise idle machine, each on eight cores, in three rounds.

| Build | Loopback, 3,000 matches | Behind the veth pair, 1,250 matches |
|---|---|---|
| The bare relay | | 62.4, 56.2, 54.1 |
| `a3b3c74` | 74.7, 62.9, 64.3 | 72.7, 65.0, 73.8 |
| **Kept** | 78.8, 70.5, 73.9 | 73.9, 70.5, 73.9 |
| Keys inside each connection, encryption in place, prefetching (`0c8cedc`) | 77.2, 72.9, 72.6 | |
| Transparent huge pages | 77.4, 65.4, 65.7 | 67.4, 66.8, 67.2 |

Every run behind the veth pair held every bound. **On loopback, eight of the nine runs of newer builds broke P10**
in the sampled histories, and `a3b3c74` never did. The measured time was at least 99.9% smooth in all of them, so the
gaps probably came while 30,000 connections were being opened on four cores. We have not confirmed that.

Three more rounds of 15 s on loopback were made with cohorts, on a machine that was busy with other work. It stalled
during the second and third, so only the comparison within a round means anything.

| Build | µs a match-turn | Command p99, ms | Violations |
|---|---|---|---|
| `a3b3c74` | 59.5, 50.3, 51.4 | 113, 678, 206 | 0, 281, 20 |
| With cohorts, standbys off | 56.1, 51.4, 49.5 | 115, 342, 199 | 0, 74, 0 |
| With cohorts, standbys on | 60.6, 63.0, 59.6 | 116, 787, 510 | 10, 554, 308 |

The first round's violations came 3 s into the run, while players were still joining. Standbys seem to make a short
machine shorter, probably because a late turn makes every player ask its standby too. That is an open problem.

- **The kernel is the cost.** In a profile on loopback, the edge's time in the kernel was about half of
  `a3b3c74`'s whole cost, and much of that is the receiver's half. To reach 0.7, everything else would have to
  fall by more than half.
- **Copies and encryption are not.** The edge's own code mostly waits for memory, and encrypting in place gained
  nothing. The scan of all alarms does not show in the profile, so it stays.
- **Kept, without separate figures:** `IP_PMTUDISC_PROBE`, which takes the drawing of IP ids out of the profile,
  and no keep-alives beside a standby's pings, which saves two of its five packets.
- **Huge pages gain 2 to 11%** and took 12 to 22% more memory here. They nearly doubled it in
  [an earlier burst](burst.md), so they stay off until that is measured again. To try them, remove `no_thp` from
  the `mimalloc` line of `crates/server/cli/Cargo.toml`.
- **A raw sender was not built.** Behind the veth pair, everything that it could skip was 17% of the server's time
  in one profile, and it would still have to copy each packet. So it is unlikely to gain the 15% that we asked of it.
- **The veth pair is dear in a virtual machine.** Each packet that is steered to another core may need an interrupt
  between processors. That was 28% of the server's time when four cores received, so the script uses one.
