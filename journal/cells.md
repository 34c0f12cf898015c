# Cells and the registry

**The problem.** A thousand machines, no master on a turn's path, and everything must go on while etcd
is down. A node's connections and background traffic must not grow with the cluster.

## What a node knows

Every member of its own cell, and a few contacts in each other cell. Entries carry a version, the
higher wins, and a node corrects what is wrong about itself. So flags, peers' greetings, etcd and a
copy on disk all merge into one value, and none of them has to be up.

| Option (only the last was built) | Trouble |
|---|---|
| Each node holds a lease in etcd | A thousand keep-alives for ever, and when etcd returns from an outage, live hosts may look gone. Trunks already know who is alive. |
| Everyone watches every node | A cluster's start sends a million events. |
| Watch one's own cell; ask etcd about another when needed | With etcd down, a cell that was never looked up cannot be found. |
| **Watch one's own cell, and one key for each cell that names its contacts** | That list does grow with the cluster, but it changes only when a cell is founded or has fewer than three of its contacts left. |

Another cell's members are then asked of that cell itself, on demand. We use etcd's JSON gateway,
because the gRPC client needs `protoc` and we make three kinds of call.

## Measured

`scripts/many-cells`, release build, cells of 5 hosts with one thread each, on 16 cores of a machine
that was busy with other work (load average 37 to 130 on 32 cores). One run each. Figures are the
median node's over 15 s; bytes are TCP payload.

| Nodes | All ready in | Connections | Sent, idle | CPU, idle | Sent by etcd |
|---|---|---|---|---|---|
| 5 | 1.0 s | 36 | 1,308 B/s | 15 ms/s | 0 |
| 10 | 1.3 s | 36 | 1,299 B/s | 14 ms/s | 0 |
| 120 | 1.9 s | 36 | 1,304 B/s | 14 ms/s | 0 |

The matches below wait for players, so this is the control plane's cost and not that of turns. One
Python process made them, 256 at a time, each with an idempotency key and no cell named.

| Nodes | Matches | Created in | First page | A search that finds nothing |
|---|---|---|---|---|
| 5 | 12,000 | 4.0 s | 5 ms | 3 ms |
| 5, all on 2 shared cores with the client | 12,000 | 6.7 s | 7 ms | 7 ms |
| 120 | 12,000 | 6.3 s | 4 ms | 9 ms |
| 120 | 300,000 | 337 s | 8 ms | 83 ms |

No create had to be retried. The last row made 890 a second against 1,900 in the row above. We did not
profile it. A host with 12,000 waiting matches in its cell used 68 to 92 ms of CPU a second, so 120 of
them probably took most of the 16 cores, and the machine's load average passed 130. That run's logs
show 10 elections, and it hit our time limit before its last idle measurement.

**Requests do open more connections:** up to 93 on a node while matches were being created in all 24
cells, back to 36 within 35 s of the last request. A node that is asked about every cell keeps about
one connection to each, and gets as many. A matchmaker that names the cell and asks one of that cell's
hosts causes none.

## An edge's connections to another cell

An independent review found that an edge pings every host of a cell that it watches, and dials a dead one four times
a second for ever. It proposed to dial only leaders. We kept the connections and made them cheap instead.

| Option (only the last was built) | Trouble |
|---|---|
| Dial only leaders | A new leader announces itself on a connection that is already open, and followers relay late turns on theirs. On a network that holds a first packet for seconds, dialing after the failure breaks P8 and P10. |
| Dial the group's three replicas | The edge would have to be told who they are, and again whenever one moves. It saves two connections in five, and none once the edge watches a few groups. |
| **Dial every host, ping those without a feed every 700 ms, and back off to 4 s** | A host that has just returned may lead before it is dialed. So the edge dials four times a second while one of its feeds there has no leader. |

Within a cell nothing has changed. The figures are from loopback, one run each, at a load average of 50 to 150 on 32
cores, so the counts are firmer than the CPU times. The first four rows are from 201 hosts in cells of three, with 320
edge threads of one cell watching a match of another.

| | Before | After |
|---|---|---|
| A host with no feed: packets a second; CPU | 2,364; 149 ms/s | 669; 70 ms/s |
| That host killed: dials a second, from 6 to 14 s later | 1,235 | 102 |
| An edge that watches 16 other cells: packets a second | 1,015 | 620 |
| A cell's first spectator at that edge waits (median) | 98 ms | 97 ms |
| `scripts/many-cells`, 200 idle hosts: connections; bytes a second | 36; 9,850 | 36; 9,239 |
| A foreign spectator's longest gap at 10 turns a second, when its leader is killed | 102 ms | 107 ms |
| The same, when that host returns after 10 s and the leader freezes 1 s later | 173 ms | 282 ms |

The last row is the price of backing off. It is paid only if a host leads within 4 s of its return.

**Slow first packets.** Beyond 256 VMs, the first packet to a peer can take seconds. We could not reproduce that on
one machine, so these rules are tested only against listeners that do not answer.

- The first handshake with another cell's host may take 8 s, and later ones 2 s. Retries keep the path in use, and a
  long attempt would be slow to find a host that has returned, because TCP backs off within it.
- A call to any host of a cell allows 1.1 s for connecting, then 2.2 s at the next host and 4.4 s at the third. One
  dead host costs what it did. A cell of five that is wholly silent now takes 8.8 s to fail, against 5.5 s.
- Lookups of different cells no longer wait for each other.
- A spectator is still sent elsewhere after 1.1 s without a leader. The edge goes on connecting, so a retry finds it ready.

A dialer used to warn whenever its error changed, and on the VMs two errors alternated. It now warns when an outage
begins, 10 s later, and then at intervals that grow to 36 minutes.

## A wrong answer that we nearly shipped

An idempotency key's home cell is chosen by hashing the key against the list of cells. A host that
started with an empty disk while etcd was down had no list, took its own cell for the only one, and
would have made a second match for a retry. We found it by reading, not by a test. Such a host now
takes the list from its peers and answers 503 until it has one; the etcd test covers it. Adding a cell
between two tries moves a key; [idempotency.md](idempotency.md) has how it is found again.
