# Fuzzing

## The problem

Bad input must cost only its sender, and a panic stops a whole host. The decoders themselves are
mostly `postcard`; the danger is in what the cores do with a message that is well-formed and absurd.
Random bytes never get that far: they fail the ticket, the checksum or the chain of turns.

## What we did

So nearly every target in [`fuzz/`](../fuzz) starts from something real and lets the fuzzer spoil it,
putting checksums right afterwards where an attacker could. Six of them play one short match on three
real hosts, an edge and five SDK sessions, and change, forge, drop or replay messages on one hop. The
match includes a snapshot, seals, restarts, a wiped disk and an election. Messages are picked by kind,
or heartbeats would get most of the attention.

That costs speed: about a hundred runs a second, where a plain decoder gets tens of thousands. At first
an input held one spoilt message on average. With up to 42 of fixed size, the peer target's coverage went
from 7,984 to 8,835 edges in two minutes, and every finding but the first came after that.

All runs were on a busy machine, with overflow checks on and no sanitizer.

| Target | What must hold besides no panic | Runs | Findings |
|---|---|---|---|
| `edge_from_client` | the other clients reach the end, with equal worlds | 70,000 | 0 |
| `sdk_from_edge` | no turn is played before there is a world | 44,000 | 0 |
| `edge_from_host` | | 45,000 | 0 |
| `host_from_edge` | | 44,000 | 0 |
| `host_from_peer` | | 130,000 | 6 |
| `host_from_log` | | 130,000 | 2 |
| `datagram_packets` | the bytes out are the bytes in; no amplification | 460,000 | 0 |
| `datagram_stream` | a lying peer causes no endless sending or waking | 5.7 M | 0 |
| `messages` | what decodes survives a round trip | 1.4 M | 0 |
| `ticket` | no changed text is valid | 1.8 M | 0 |
| `replay` | a room resumed from it keeps the chain | 5.2 M | 0 |
| `snapshot` | it passes only if it unpacks to the vouched state | 810,000 | 0 |
| `segment` | damage gives an error, never other turns | 300,000 | 0 |
| `wal` | right batches, every hole reported, and it can be written on | 35,000 | 0 |
| `websocket` | output is bounded by input | 1.6 M | 0 |
| `peer_hello` | no frame or gossip counts before the hello | 130,000 | 0 |

## What it found

Nothing that a player could send. Each of these needs a peer with the cluster's keys, or a log whose
checksums are right and whose contents are not. All are fixed.

| Input | What happened | Now |
|---|---|---|
| A term of 2^64 - 1, from a peer or (a second finding) from the log | the next election overflowed inside `raft` | terms above 2^63 are refused |
| An append at index 2^64 - 1 | our own check of it overflowed | so are indexes |
| A checkpoint with a rate of 64 turns a second or more | a shift overflowed | a checkpoint with invalid settings is unreadable |
| A ballot, or a hash report, for a turn still to come (two) | a subtraction overflowed | they saturate |
| A status claiming 2^32 - 1 rooms | placement's sum overflowed | it is added as 64 bits |
| A log whose terms go down | grafting it left a hole, and `raft` panicked at start | it is grafted by index alone |

A release build wraps where these overflowed, so the last is the only one sure to have stopped a host.

One more failure was the harness's own: it stopped the match before a spectator's last turn was due.

## What this does not show

These were minutes, not days. `host_from_peer` was still gaining coverage and found something in its
last three minutes, so expect more there. Hosts trust each other: a peer that lies consistently can
corrupt a group, and no decoder can prevent that. HTTP parsing, the answers of etcd and S3, and the
TypeScript SDK have no target; of the API's JSON, only the types in `messages` do.
