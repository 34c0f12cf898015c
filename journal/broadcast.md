# A final with a million viewers

## The problem

An independent review had one node issue a million spectators' passes in 21 s. None was refused, and they put up to 10,303 clients on a host whose
share is 200. Admission counted only connections, and forgot an unused pass after 30 s. No cluster of this design should hold a million
connections for one match, while a CDN does that every day.

## Where the files come from

| Option | Why not, or why |
|---|---|
| New calls on the leader, for turns, snapshots and withdrawals | The delay, holds, sealed groups, failover and the search for a snapshot would all be written a second time, and it needs a new format |
| Hosts push chunks to a bucket | Every match would pay, or a match must be marked beforehand. A PUT a second, and a second writer to fence after a failover |
| HTTP on the edge's threads | A flood would compete with turns |
| **The API's thread watches as a spectator of its own edge** | It cannot learn what a spectator may not, so the delay is still enforced in one place. Nothing is stored, and it works in a cell that still uses format 1 |

The edge needed one addition: a spectator can ask for every withdrawal, and not only that of its own snapshot. The origin reaches it by a loopback port of
its own, since a node may offer only UDP or WebSocket. The price is that an edge which is full of players turns its origin away. The cache then uses another.

## Naming chunks

The review proposed 20 turns a chunk. That leaves the turns before a pause unserved, gives a late joiner of a two-hour match 3,600 requests or more, and
has no bound on bytes. Free ranges mend those, but let anyone with a pass make a cache miss for ever.

So a chunk is an aligned power of two. A match has under twice as many names as turns, and two hours at 60 turns a second are 31 requests if the turns are small.
One of over 1 MiB is empty, which means "ask for the halves", and depends only on the turns. Halves also get a viewer round a bad copy that a cache keeps.

One state can be packed in two ways under two leaders, so a snapshot's parts are named by the digest of the packed bytes. The hash chain covers only turns, so
every file also ends with a checksum of its name and contents.

## The ticket

| Where it goes | Result |
|---|---|
| A header or a cookie | A cache either stores nothing, or gives a stranger what a viewer fetched |
| The query | Some CDNs leave that out of the key by default, with the same result |
| The path, one for each viewer | Nothing is shared |
| **The path, one for all** | Private and shared, but it can be passed on, and cannot be revoked for one viewer |

A backend may well ask for a pass for each viewer. So expiries are rounded down, and an hour of such requests gives one or two tickets. No file's `max-age` outlasts
its ticket. The keys are derived from the ticket keys, so that a million copies of the ticket open no edge. Revoking a broadcast would need state in the match's log, and was left out.

## Withdrawals

A connected joiner's snapshot is confirmed with the leader after it asks. Through a cache that would cost every joiner about 4 s, to be sure of a newer head.
Instead an offer may be 3 s old, and the head lists withdrawals. A head names only turns that came after the withdrawals that it lists, so nobody gets the last turn without them.
The archive has no such list. A viewer that sees the end only there starts again from the seed.

## Pacing

nginx counts in whole seconds, so a head that may be kept for one is kept for up to two. With a poll a second and a step of up to two, a viewer needs a step and 3.5 s
in hand. It keeps the match's pace when the end lifts the delay, since a final's last minute should not be rushed.

## Passes

Spectators may have 15% of a host's edge thread and 80% of a gateway's, at the cost of a packet that admission already assumes. The shares of 200 and 1,000 could not be
the limit: `final.toml` puts 30,000 on four gateways, and passes. A league's cell takes over 4,000 of other cells' spectators and as many of its own, where its worst host gets 743.

An unused pass now counts until it expires or its match is over. For that, edges count arrivals, since leavers hide them in the number connected. An arrival is set against the
newest pass. Set against the oldest, each pass that is never used would be renewed for ever.

The review's request for a million passes, on 34 cells of three hosts, now gets 84,000, and the fullest host 1,459.

## Measurements

Each is one run of `scripts/audience`, on eight cores of a busy machine, with a release build without link-time optimisation. Snapshots had 300 kB. Times are in milliseconds.

| Run | Requests at the origins | Their kB | Hosts' CPU, s | Join p99 | A viewer's longest gap | A player's |
|---|---|---|---|---|---|---|
| 100 viewers | 51 | 629 | 2.3 | 503 | 116 | 107 |
| 20,000 | 51 | 630 | 2.2 | 521 | 130 | 113 |
| 20,000, `--freeze` | 87 | 664 | 1.9 | 512 | 130 | 117 |
| 200, of 160 seats at 60 turns a second | 48 | 8,713 | 6.1 | 504 | 36 | 76 |
| 20,000 straight at the leader, `--flood` | 296,594 | 503,241 | 32.3 | 28,243 | 24,845 | 111 |
| 20,000, two hosts frozen for 8 s | 736 | 638 | 19.4 | 517 | 17,225 | 8,306 |
| The same, with `proxy_cache_use_stale updating` | 52 | 629 | 2.3 | 1,003 | 9,302 | 8,274 |

Only the last row had that line. The half second of a slow join is probably nginx's lock, whose waiters look again every 500 ms.

## Wrong guesses

- **That `stale-while-revalidate` and nginx's lock would collapse requests for a head.** The lock covers only new files, so once a head was a second overdue every viewer went
  to the nodes, just as they were trying to recover. The last two rows show it.
- **That a viewer's retries would get round an origin which answers 503.** In 4 of 300 simulated runs, one origin stayed cut off and viewers fell behind. The cache
  now leaves such a node out, and lists every node again as a backup, so that one match without a leader cannot take them all out.
- **That a head which says "ended" is final.** Backups can undo an end, and a simulated viewer then waited for ever for the last turn. A later cut-off now replaces it.
- **That a crowd needs a packet for every two turns.** Three small hosts then refused a thousand spectators of a fast duel. Batches go by time, so it is ten a second at most.
