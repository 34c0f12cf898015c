# Changes before the first release

This was the changelog up to d10dfc9b. Each entry names the commits that made the change, and the newest come first.

## Up to d10dfc9b

The sections down to "The league" are fixes of what independent reviews found at 523b1cd. Each has [a file in the journal](bugs).
Together they cost no processor time that we could measure. In alternate runs of `steady.toml` on a quiet machine, a match-turn took 83.7, 63.8 and
71.3 µs at 523b1cd, and 72.5, 68.4 and 70.8 at b61df3ed. Command p99 was 118 to 129 ms and 117 to 121, and a turn's bytes rose by about 1%. The machine lost processor time in the first run.
A whole run, with its start and the creation of its 3,000 matches, took 52 to 58 s in place of 40.
After the last fixes, at 158004f1, a match-turn took 76.3, 73.2 and 72.0 µs, against 71.7, 71.1 and 73.6 at 6a5aa35d. Command p99 was 121, 121 and 134 ms, against 119, 120 and 117,
so one run missed the workload's aim of 130. A whole run took 61 to 79 s, against 52 to 65.

### No forks

- `admin remove` is refused for a host whose partners in a group are lost or blank. A match whose every disk is accepted as lost gets its 404 without a restart.
- A part of a cell that played on for a few seconds after its loss was accepted no longer gives way unasked, if the clocks agree. `accept-loss` takes at least a second.
- A cell's disks no longer seem old because their hosts have meanwhile founded another cell in other directories.
- Turns are no longer called lost while a host is down that may have fetched them since it last said that it lacked them.
- A segment of the turns that were given up with `accept-loss` can no longer pass for one of those that were played since. The number in a segment's name now has its term too.
- A restarted replica no longer waits for a dead host to bring a segment whose loss has been accepted.
- The restart marker is named after the cluster, the cell and the host, and no longer after the data directory. So it shows a backup in a new directory to be old.
  It is no longer deleted after a week.
- A frame that arrives after its sender has been restored from a backup now shows that backup to be old. It used to be dropped unread.
- Of two sides that have each gone on after an accepted loss, one gives way by itself only to a later order that names its hosts and is in the other's log.
  An order that was withdrawn before that side heard of it, or that the first side has outlived, no longer counts. An operator chooses instead.
- While an operator has yet to choose between two sides, neither plays. One used to go on, and to serve its turns to the other's players.
- After an accepted loss, an edge no longer serves the turns that were given up from its caches. Two messages between edges and hosts name the era.
- A group stops for `accept-damage` if two of its disks are blank, old or unreadable at the end, or if one is known to have lost an entry that no
  disk has. Such groups used to go on with other turns. They now stop even when nothing was lost, since the third replica cannot know.
- Hosts remember how far each other's disks have come, which shows a backup to be old after a reboot. It costs a few bytes in each frame between
  hosts and in each batch, and one sync a second on a host that is idle beside busy ones.
- After a power cut a group waits for all other hosts of its cell but one. So it no longer waits for a single unrelated dead host, but does for two.
  If that one host had the only copy of the latest turns, beside a wiped disk and a backup that nobody knows to be old, they are lost.
- A key group that two wiped disks may have held is replaced only after `init`.
- An unknown match id gets a 503 while two hosts are recovering from blank or old disks. If two disks forgot together,
  an id whose group no host knows gets a 503 from then on, until `accept-damage` names that group, or is given with `--untraced`.
  So it does in a cell that is founded again on its old archive.
- Two hosts that ran on empty volumes go on by themselves when they get their own back, if they saved nothing meanwhile and their machines stayed up throughout.
- A group that waits for a host no longer stops for `accept-damage` after its other two have each rebooted eight times. It now takes 256.
- The restart marker is locked, so a second process on a copy of a disk never passes for the first.
- A host that returns after `accept-loss` counts only once all of a group's voters have heard it.
- An era is numbered from the date of its order, so terms have 19 digits after an accepted loss.
- If two sides of a cell have each had the other accepted as lost, and the clocks cannot rank the orders, the group waits for an operator to choose.
  That includes a side that went on playing after the other's order. A loss that was withdrawn no longer dates later ones.
- A host that returns after `accept-loss` no longer brings another log into the others' new era, nor goes on in an era that they have forgotten.
  If most of its voters have since gone on in an era with an earlier date, the group waits for an operator to choose.
- If the log that prevails is on a learner or a former member alone, the voters now take it up. That host used to keep it for ever, with no leader.
- A group that goes on in a lower era than one whose logs were all lost no longer holds an election every second.
- The later of two accepted losses now prevails even if its side could play on without it. Each group logs such an order, which changes the layouts of entries and checkpoints.
- A host whose write-ahead log is deleted while it runs counts as having a failing disk within seconds, until it is restarted.
- A create that is retried hours later no longer makes an archived match again. The last three bytes of a match's id now mark when it was given out, so that only such a retry waits for the archive's answer.
- `accept-loss` now frees a group of two voters that lost one of them while it was promoting a third.
- Damage that is only in the turns of released matches no longer keeps `health` failing.
- An `accept-loss` of an unrelated host no longer decides between two sides that have each gone on. Unless the later order names each host of the other side, an operator chooses.
- A late copy of `give-up`, `accept-loss` or `accept-damage` no longer undoes a later order. Each order takes one more round of calls.
- A log or its pieces that take over 8 s to copy are taken when they come, and no longer asked for again for ever.
- A lagging replica no longer holds its group up for ever over a segment that is lost. Before it copies a later log, it writes the segments that its own can make.
- `accept-damage` for a lost segment is saved in the group's log, and outlasts restarts.
- A client that needs turns which are on no disk gets an `Unreachable` whose detail begins with `turns lost:`, and the SDKs stop.
  An older client tries the next edge, as it did after `Overloaded`.
- A match has no `turns_lost`, and its replay gets a 503, while a host that is down may have the missing segment.
- A lost segment is no longer awaited for ever from a host that has left its group.
- Two hosts that each take the other for superseded now come to hear each other.
- A spare that turns out to be too slow is exchanged for another.
- A new group takes a host that has never been heard only if there is no other. One restored disk could make such a group stop for `accept-damage`.
- A host that no edge reaches, while they reach its peers, hands its groups over and fails `health`, but still takes replicas. Hosts send each other ten more small messages a second.
  It hands them to a degraded host if edges reach no better one.
- A group goes back to a host that has returned only once every edge with clients hears that host.
- The log, segments and the messages between servers have changed their layouts.
- The simulator's `--hangs` makes disks hang, wholly or only for writes of segments, for a while or for good.
- The simulator's `--mix` combines its modes, and lets several disks forget at once.

### Replays and results

- A host that reboots, or starts on a backup, with a lost segment is asked for it at once. Joiners could be told for another 10 s that those turns were lost.
- After a move of the archive, `health` fails until every object has been read back, and names the damaged ones. It used to let the last good copies be deleted.
- A new host takes no match until two earlier hosts have recorded it, or the loss of the others is accepted. One wiped disk could make a cell forget such a host, and deny its matches. A host that comes back after `remove` or `accept-loss` counts as new to the hosts that know of the order.
- A host that has yet to learn of all of its cell, as after an absence or with a damaged `registry`, no longer gives a 404 for an archived match, or an empty page of the feed.
- A host that has missed a move of the archive no longer stores or denies anything in the old bucket, unless it stays cut off. After a start, a host uses its bucket only once it has heard another host.
- With folders, two hosts that are known to be on backups, or one that had the last copies, answer 503 and ask for an order. They used to answer 404. So does an empty folder
  beside a blank host whose volume is mounted late. A restored host passes `health` 2 s later.
- A folder that comes back after its loss was accepted no longer serves its own version of a match that has been archived again. That version is moved to `superseded`. [Some cases are left](../docs/known-issues.md).
- A host that was frozen or cut off while its loss was accepted hears of that before it serves an archived match, unless it is still cut off. With folders, such a read now waits for one call to the other hosts.
- A client is no longer told that turns are lost before a replica that joined during the search for them has been asked.
- A download that is read slowly but steadily is no longer cut off, down to 256 KiB in 30 s.
- A write fails if the archive's volume has just gone. It used to be confirmed under the empty mount point for up to a second.
- A host that is wiped after a move or another host's loss, and before it has checked its copies, needs `accept-archive`.
- The feed gives a 503, and no empty page, while one host is silent and another is not ready, since that one may be on an old disk. So it does if the other has
  rebooted or been restored since the two last compared folders, until the silent one returns or its loss is accepted.
  `health` says so, even if the silent host has been given up. A restart on a full disk does not forget it.
- `remove`, and an `accept-loss` that is repeated or cut short, no longer accept the loss of another host's folder. No `accept-loss` does so for a folder that has not been copied since a move.
- `health` fails while some hosts reach the bucket and others do not.
- An earlier copy of an archive folder, or a shared folder that a host has not used, counts as an empty one. So two of them wait for the right folders, or for
  `accept-archive`. Each write to a folder takes two more syncs, which writes at the same time share.
- An empty folder waits for its volume, or for `accept-archive`, beside a host that has kept its folder and lost its data directory, since that folder may be an earlier copy.
  A host that a witness shows to be old saves that at once.
- A host whose archive volume goes away while it runs waits a minute before it marks the mount point, so two volumes that are away briefly need no `accept-archive`.
  Nor does a host that joins after a loss or a move, and whose volume is away while it is filled.
- A folder's mark names its cluster, and no host uses another cluster's folder. `accept-archive` refuses another cluster's bucket too.
- An order or a request for passes about a retired cell's match is answered as for any archived match, and not with a 404.
- A page of the feed ends after 15 s even within one stream, and a replay comes from its replicas if the archive has not answered in 3 s.
- Hosts that are out of descriptors or memory wait, and no longer declare intact turns lost.
- After the cell's time has been behind, the feed no longer waits a day for batches that had expired. A batch is kept up to an hour longer.
- Folders keep three copies of what their cell has inherited from a retired one, and scrub it. They used to keep only what they were given.
- After an accepted loss, a host whose archive volume is not mounted waits for it even once the lost host has been removed or filled again. Until a host
  has checked its copies after a loss or a move, `health` says so, and the end of the feed gets a 503 while that host is silent.
- A wiped host no longer passes for a new one, so the feed gives no early empty page beside it, and a new host no longer keeps an emptied folder from being filled.
  A new host takes no archived object until two other machines (one, in a cell of three) have recorded its folder. Two hosts that are wiped together deny nothing
  until `accept-damage`, `init` or `accept-archive`, and nor does one beside a silent host whose loss is not accepted.
- A host that returns after `accept-loss` and loses its folder again is filled without an order, unless another host's folder was lost too. If so, its replays
  are served only once the others have recorded its folder, which is then missed if it goes again.
- A cursor of the feed never has more than 48 KiB, however often hosts restart. The rest of it is kept in the archive.
- A host locks its data directory itself. Deleting the file `lock`, which is gone, used to let a second process in.
- A host that is given up keeps its say in how long replays are kept, until it is removed.
- What an operator copies into a running host's folder before `accept-archive` or `accept-loss` is copied to other hosts before `health` passes.
- Beside a bucket that says nothing, a request gets its 503 after about 20 s. It took 30 s, or 60 s for a replay.
- A host whose folder is empty waits for its volume or for `accept-archive` if another is known to be on a backup of its whole disk. `accept-damage` covers a wiped one.
- A copy of the bucket behind another `AWS_ENDPOINT` no longer passes for the archive. A host with a new endpoint waits until a host with a known one sees a token that it has
  written. Changing the endpoint of all hosts at once takes `accept-archive`.
- A late copy of `close-cell`, `close-cell --undo`, `retire-cell`, `accept-archive` or `init` no longer undoes a later order or accepts a later loss. Each takes one more round of calls.
- A cell whose hosts all started with one wrong time follows their systems once those are put right, unless NTP had confirmed the old time. For a day after such a jump, the archive goes by whichever time keeps an object longer.
- A download no longer takes a disk's reserve when it comes from another host's folder or from segments. Such a host answers 503 for a replay of over 1 MiB.
- A host whose temporary file for a replay hangs hands its groups over. It used to archive nothing more, while `health` passed.
- `health` fails while a host's scrub of its segments hangs.
- A host whose data disk hangs exits with an error 10 s after it has drained, instead of never.
- A replay is no longer checked to its end after the caller of its download has hung up.
- `accept-archive` gives up a batch that a bucket lists but has lost. It had to be deleted by hand first.
- A node saves the addresses of the names that it has resolved, and so can restart while DNS is down.
- A host that is moved to another address is found there, even if the others' `peer` lists still name the old one.
- A group with a host that is out of room rewrites its segments without the matches that have been archived, so live matches no longer pin the room of ended ones.
- A key's crowd of requests waits in a queue of its own, so on a busy machine it no longer holds up other keys or the nodes' calls to each other.
- Over HTTP/1, a refusal of a request with a long body says `Connection: close`.
- One flipped bit in a temporary file can no longer ruin every archived copy of a replay. Each reading of a file is checked, block by block.
- An archived file with another object's contents counts as damaged, and `replay fetch` checks the match's id. Each batch of the feed now holds its `name`.
- An archived file that cannot be opened is replaced, and `health` fails while the archive's scrub cannot go on.
- A segment whose file vanishes under a running host is noticed within seconds, and fetched again.
- Damage to a segment's hash reports no longer costs the match's replay, or the flags of its other turns.
- A new replica keeps the damaged copies of a segment that it is sent, and makes a whole one from them.
- The feed waits for a batch that is missing before it has expired. `health` reports it, and the new `admin accept-archive` gives it up.
  Batches now date the one before them. With two hosts' folders out of reach, the feed answers 503 in place of an empty page.
- A cell records which archive it uses. A host that is set to use another archives nothing and denies nothing, and moving the
  archive now takes `admin accept-archive`. The longest `--retention-days` of any host prevails. A bucket gets two more reads for each match.
- `admin remove` is refused while the host may have the last copy of a group or of an archived match. If other hosts are silent, or have
  restarted since it stopped, it may now need `accept-loss` first. A host that is given up hands over its archive while it runs.
- A hung or broken archive folder costs only its own host, which starts all the same and archives its matches on others. `health` reports it.
- A host whose segments hang, or cannot be read or written, hands over its groups and is replaced. Its memory no longer grows without limit.
- Repair of the archive leaves the disk's reserve alone. Turns stop at half the reserve (128 MiB at most), so that full disks can free themselves.
- A slow bucket, hundreds of restarts or a lone damaged batch no longer stop downloads, the feed or the archive.

### Joining, and finding an edge

- An ended match stays on its replicas while a client is still reading it, for up to an hour. Such a client used to get `NoSuchMatch` after a minute.
- A follower now also relays turns if a leader's path stalls just after an edge has opened the match. The message that opens a feed says when the next turn is due.
- An edge fetches a delayed spectator's old turns 2 s before they are due. A turn used to wait for its page, for 200 ms or more if the host had to read it from disk.
- A connection that was displaced can no longer take its seat back, or give it up, after a change of leader. Records and checkpoints hold each seat's epoch.
- An edge reads what a client has sent before it closes a socket on which a write has failed.
- A slow reader of a large snapshot no longer keeps other matches' joiners out. An edge thread's cache of snapshots may now exceed its
  budget by half, and by one large snapshot, or two if a player needs one. A joiner that finds no room for 2 s starts from the seed.
- Connections that have been sent `Bye` can no longer have others refused for memory, or throttle an edge's UDP players. They have a
  budget of their own, which adds an eighth to `--edge-memory-mib`.
- Browser and TLS clients can join on a slow link. An edge cuts its WebSocket messages and TLS records at 4 KB, which adds 0.5% to a download.
- Both SDKs sit out stalls during a snapshot's download, so they notice an edge that dies then 1 s later.
- When a cell's edges have been replaced during a match, the remaining ones send their clients `Move`, so that they learn the new addresses.
- UDP works on a path that drops large packets: both ends fall back to 548 bytes. A lone large packet that is lost may take one more round trip to repair.
- A UDP client that is no longer heard moves after about a second, and tries TLS. One whose UDP connections keep stalling stays on TLS.
  So may one on a path that loses 20% or more.
- A crowd that has lost its edge no longer multiplies its own handshakes: both SDKs and the protocol race a second edge only once a turn is
  1.4 s late. If the next edge is dead too, a failover now takes about 1.5 s and not 0.8. An edge sends no `Welcome` to a connection that is already displaced.
- A client may send the new, optional `WantAdvice`, as both SDKs do. Its edge then says when it is congested, and which other edges are down. A failover is now in
  time though many edges have died earlier. A client whose edge dies within 2 s of being congested notices 600 ms later.
- A node that calls another cell, and the load tester, try the hosts that have failed last, until they answer again. Each could keep trying the same dead ones.

### Snapshots and hash reports

- A player whose pass is reissued after a snapshot's withdrawal is told of it, though the old pass had vouched for it.
- A seat that reports two false hashes for a turn no longer makes the others seem out of sync, or give up a true snapshot.
- `Loaded` may stand for whichever snapshot will be sent. The last turn no longer overtakes a withdrawal for a joiner, on a standby or through a relay.
- A late hash report that comes with the final hash is flagged before the match ends.
- A seat that has left is no longer heard about later turns through reports that it sent ahead of them.
- The SDKs count a seat that gave two hashes once, so it cannot make an honest majority `OutOfSync`. TypeScript sends `Loaded` in the same WebSocket message as `Hello`.
- The SDKs name their snapshot with each `Hello`, and no longer after the `Welcome`. So a client that was away hears of a withdrawal ahead of the turns that it missed.
- A flag for an old turn is in time though a read hangs on the leader. The followers scan too.
- A flag for an old turn is in time though the leader is out of descriptors. The followers scan too, and if they cannot either, the match waits up to 10 s.
- Lies that several seats tell in a pause are flagged within 40 turns, and no longer keep a returning seat from ending the pause.
- A seat in play counts against a snapshot until it backs it, so a minority can no longer have a forgery served. While half of the
  seats are silent, joiners start from an older snapshot or the seed.
- A client is told when its snapshot loses its backing: by a `Diverged` if hashes differ, and by the new `Withdrawn` if it has sent the
  new, optional `Loaded`. Both SDKs do, and start again. So when an official replaces a player in a duel, the spectators that came
  from a snapshot play the match again from its seed.
- That `Diverged` now comes however old the snapshot is, so a client that sends no `Loaded` is told too. A room keeps about 80 bytes more for
  each old snapshot, and its checkpoint has a new layout. The Python example sends `Loaded`.
- A match that goes on from a replay no longer has the old match's divergences in its status or the feed, and the SDKs do not tell its players that they are out of sync.
- An outcome no longer ends a match ahead of inputs that wait in an SDK. The SDKs send the new, optional `EarlyOutcome` while any do.
- The SDKs do not repeat a pause vote that was granted while they were away, and they use their standby in a match whose recorded log ends in a pause.
- An edge that is cut off from a match's leader no longer serves a withdrawn snapshot, or relays new turns to a revoked pass. A join from
  a snapshot now waits for one more sync, and cannot finish while its group can save nothing.
- No hash report is dropped in a burst or at a change of leader. The room gives receipts, an edge leaves a player with 8,192 unsaved reports
  unread, and a client that sends the new, optional `WantReceipts` is sent `Receipt`. Both SDKs do. That costs two small messages for each report.
- A burst of lies about the past is flagged within 40 turns. A turn may now hold 500 flags, and a burst is saved no faster than it can be flagged.
- Late reports of the match that has caused least such work are judged first, so hostile matches do not delay an honest one's flag.
- After an accepted loss, both SDKs report a fork also if the client came from a snapshot, or the match was ended short of its turn.
- TypeScript's `finishWith` throws once the match is over for the client, as the other SDKs fail.
- The TypeScript SDK copies a saved state and the `spec`, so a game may save a view of its memory, or change the `spec` that it is given.
- `leave` finishes for a seat that has already left, in a pause, and before the start, and such a seat's `send` fails, as does a first outcome after `leave`.
  Both SDKs use the new,
  optional `WantDeparture` and `Departure` for that. A host's receipt to an edge has one more byte.
- The C library works over WebSocket from an `atexit` handler too.
- `last_error` says why a client cannot join also with the default transport, behind a silent firewall, and after a `Bye`.
- A visible page frees a match once its client is closed or over.
- The TypeScript SDK uploads only valid LZ4. The server packs an upload again if the reference library would refuse its end.

### Crowds and floods

- Listings no longer pile up for a minute on a busy cell, or behind a dead host. A host whose last call failed is given 100 ms to answer one. A layout between hosts has changed.
- An edge thread that has been behind with its turns for 100 ms writes them in pairs for 2 s, so half of them come up to 100 ms later. Clients that hang up together no longer go ahead of turns.
- A request beyond its key's share of connections is no longer cut off after 20 s. A client that reads nothing for 30 s loses its connection.
- A key's connections share their turns of the API's thread, so a flood of headers from one key no longer slows another's upload.
- Both SDKs give an edge 600 ms more before they take it for dead, if an edge has been slow in the last 10 s. Over TLS and WebSocket, an overload used to make
  every client move again and again. Players that have a standby, or have just fled to one, wait so, and any client whose edge says that it is congested.
  They are as patient before they ask the standby for a turn, once four turns in a row have been late.
- After an edge has had no room for a standby, the SDKs wait 4 to 40 s before they try another, and no longer 1 to 10 s.
- An edge that has been cut off from a leader for a second answers a `Hello` with `Unreachable` at once, where each such edge used to hold the client for 1.2 s.
  A player that waits there claims its seat only once the path answers again, or there is a new leader.
  A client that comes back is held as before, so an outage costs each client at most one more handshake at each edge thread,
  and its back-off can add about 200 ms when a leader comes.
- An edge thread that shares its core no longer starves overdue spectators and handshakes. They get their half of it, which turns that are not yet overdue used to take.
- A busy edge no longer holds a turn for another 110 ms because an `Alive` or a `Pong` was waiting for the same client. The simulator holds spectators to P8 and P10.
- An edge whose path to a leader keeps making turns late sends `Move` to that leader's clients, unless most other edges are as late.
  The SDKs give up a `Move` that no edge accepts after 10 s, if the old edge serves on.
  While its pings are late, an edge and a host exchange one more small message with each. The layouts between them have two new messages.
- A key keeps its share of uploads and of a host's calls until the work is over, even if it hangs up or calls through many nodes. One key now has at most 512 calls waiting at a host, and 32 listings or surveys.
- API connections with a key are read a little at a time too. A few addresses, or requests beyond a key's share, no longer displace every newcomer at the API's port, nor one address at the peer port.
- An edge does not fetch old turns for a client that has gone.
- A cell keeps processor time for a dead machine's handshakes, and charges seats that it has not yet measured. Where cores are the limit, three
  machines take a quarter fewer matches, five a sixth fewer and ten 9% fewer. Where edge threads are, three take 6% fewer. Gossip's layout has changed.
- A TLS or WebSocket port that had had callers waiting for 5 s let nobody in. An edge now turns away only a caller that has itself
  waited for 2 s, and may spend more of a thread on accepting a flood.
- A caller with no key can no longer take gigabytes of memory through the API, or hold `/readyz` up. An HTTP/2 connection with no key, or
  beyond its key's share, may have 64 requests waiting.
- An API that has fallen behind a crowd recovers, and one address that keeps dialling no longer cuts off the others' new connections.
  On a machine that is far short of cores, a crowd now delays other keys' calls about twice as much.
- Local clusters and the tests leave no restart markers behind.

### Keys and cells

- Matches can be created while one host of three is dead and another is degraded by a slow disk or network. Such creates used to get a 503.
- `close-cell` no longer overlooks a match that waits for its players, just after the cell's hosts have restarted.
  If a group may be gone without a trace, it waits for `accept-damage --untraced`.
- `retire-cell` checks again that the heir has the archive and keeps replays as long, so it needs all of the heir's hosts. A closed cell's record has one more field.
- `drain` is refused if a host that stays is out of room, or if two that stay cannot hear each other.
- Retiring a `ticket` key sends away the players and standbys whose ticket claims a reissue that no host has confirmed. A thief could keep a seat so. An honest substitute's standby reconnects.
- A connection to the API is closed within 20 s of its key's retirement, unless it has shown the next key.
- A node that starts with its clock in 1970 can join its cell.
- A watch of etcd that hangs is replaced within 30 s. Each node now sends etcd two small reads about every 20 s.
- `health` fails if the rooms' replicas could not be made again without some host.
- `keys rotate` refuses a step out of order. A second `use`, or a `retire` before `use`, kept the old key and dropped
  the new one. Between `use` and `retire` the old key is labelled in its file, which earlier builds cannot read.
- After `keys rotate datagram add`, `trust.pem` names the new key. It named the old one, so games that shipped it lost
  UDP at `retire`.
- Retiring an authority closes the connections of every server that has only the old certificate. They used to stay
  open, so a thief stayed in the cell. Honest servers show their new certificate on the open connection, with a new
  control frame.
- Nodes prove themselves to each other's API with the cluster's certificate, and send no key. They call only `https://`
  unless they run with `--plaintext`, and no longer trust `public-authority.pem`, so a proxy between nodes must pass TLS
  through.
- Records in etcd are signed with a key that follows from the ticket key, and any other is ignored and overwritten. One
  write to etcd could join a cell or stop it. A node whose cell's number is held by another cluster now reports that in
  `health`, and no longer exits.
- A cell publishes every host that it gains. It used to be out of reach of the other cells once its first hosts were
  down, and `retire-cell` then took it for stopped.
- Gossip carries the records of cells, so a node without `etcd`, or whose own link to it hangs, serves other cells'
  matches. It used to answer 404.
- `admin health --keys` fails if the cell has other keys than that folder. `GET /v1/cluster` has the new `key_digests`.
- `health` fails while a node cannot read its keys, or has other keys than the rest of its cell. The next step of a
  rotation would cut that node off.
- A node whose clock is over 5 s from that of most machines of its cell goes by theirs, and `health` fails for one that
  is still a minute off. A node that started with a wrong clock used to keep it.
  There is a new alert, `ClockSkewed`, and the systemd unit waits for `time-sync.target`.
- Servers dial a name's last known address while the name server is down or slow, and make one lookup at a time for each
  name.
- A host's edge dials its own host at the address that it listens on, so a NAT need not reflect the advertised one.
- Each step of a handshake between servers has 2 s and a round trip, where the whole had 2 s. A link with a round trip
  of over 0.67 s could never be made again.
- `admin init` is carried out by the lowest host that is heard, so two of them at once found one cell.
- A cell remembers only its last 256 removed gateways, and removed nodes no longer count against its 1,024 members.
  After that many, no node could join.
- An edge serves the matches of cells whose hosts have the same ids as its own cell's.
- Retiring a cell has a new first step, `admin close-cell`, which stops new matches and succeeds once the last is
  archived. `retire-cell` is refused without it, or at a cell that does not share the archive, unless it is given
  `--accept-loss`. The cell that retires another serves and expires its replays and results.

### Orders, rulings and shares

- `end` gets a 409, and no longer a 400, while its match is loading.
- The example referee rules a match void if its replay is gone, and reads on.
- A pause for a disconnection lasts until the returning game has loaded, even if it has missed only a few turns.
- In a match that goes on from a replay, a substitute is no longer ready because the player before it was.
- A match is not abandoned for 30 s after a change of leader, even if its players had already been away.
- In a match that goes on from a replay, a seat that had left is a quitter, and one that was removed in the last pause stays removed. TypeScript's `adjudicate` copies the outcome.
- Each API key has its own allowance of the feed's bookmarks.
- A reissue that names its `pass_generation` takes an `Idempotency-Key`, so that a retry gets its pass.
- A seat whose input numbers a thief had used up can play in a match that goes on from that replay.
- The turns after `Ending` no longer decide a game in `adjudicate`, and an outcome that [may rest on them](../docs/backend/season.md#results) no longer makes a result `agreed`. Update your referee's SDK.
  TypeScript's `Runner.advance` returns after the turn in which your backend ends the match, so that the game can give its outcome.
- A dropped seat stays out for up to 3 s while the edge of a seat in play, in any cell, is dead or silent, so that its rival's answer is in time.
- A create from a replay that is retried after ten minutes no longer gets a 404, a 400 or a match that then vanishes.
- A retried create finds its match in the archive after its group has been disbanded. If the match was never made, the 503 asks for a new key.
- A new cell that has waited for etcd, and finds no cell in it, waits 10 s for the others. Nodes try a dead etcd every 2 s, and not every 8.
- A group that has two replicas in one zone moves one of them once a host in another zone is back, however long the copy takes.
  A host that was too slow for that is tried again after five minutes.
- An idempotency key no longer expires up to a minute early. The layout of the key group's state changed.
- A gateway cannot take the id of a dead host until that host has been removed. The host then stays removed, where the cell used to wait for it again.
- A failover no longer loses a request to resume, or lets a dropped seat in ahead of its rival's answer. Such a seat waits for a second of turns, or three during a failover, and the room's checkpoint says from when.
- The API takes 64 KiB of headers over HTTP/2 too, for the feed's cursor. A `spec` that is a list gets a 400.
- A dropped seat is `Joined` only once its new connection is ready. A match that goes on from a replay of version 2 remembers which seats were removed in the turns that it keeps.
- After a failover, an outcome no longer ends a match ahead of its seat's earlier inputs. The saved attendance has one more byte.
- An order to pause or resume no longer gets a 409 because of its own retry. The room's checkpoint has one more number.
- A host whose API the other hosts cannot reach hands over its groups, so keyed creates and its matches' orders go on.
- Once a cell has three machines, a replica that shares one with another of its group is moved, and `health` fails until it has.
- A refused request for spectators' passes gives back the places that it had taken in other cells.
- `drain` is refused if another is under way at the same time, if a replica's host gives no report, or if the other nodes cannot hold
  the cell's seats. `health` fails if they could not hold them without any one host.
- Two new alerts page when every node of a cell is down, and when turns stay late.
- A flood of listings from a read-only key no longer delays turns, or makes the cell refuse matches.
- A player no longer gets a new allowance with each `Hello`. One that reconnects while it is over its limit gets `Overloaded`.
- Colluding matches can no longer take all of a host's room for uploads: only bytes that have arrived count, and the slowest give way.
- One seat can no longer keep every snapshot from late joiners, by asking for old ones and not uploading them.
- An uploaded replay whose events name a seat that the match lacks gets a 400. It used to fill the disks.
- An operator's command goes to one host only, and a `drain` or a `remove` names the node's process, so a late copy has no effect.
- A `POST` under `/v1/matches` with a query or a body that its route does not take gets a 400. `pause?limit_s=2` used to pause for an hour.
- One seat can no longer end a match by filling it: it is `Left` instead. A match may now grow to 480 MiB.
- A match ends at once when the last seat in play leaves, so a quitter or a no-show can no longer come back and win. A seat
  cannot join for a second after it is dropped or misses the start.
- With two seats in play of three or more, one outcome ends the match after three times `finish_timeout_s`.
- One player's `Finish` no longer breaks an official's pause, and a paused match ends when every seat has left.
- `Finish` waits for its seat's earlier inputs, as `Leave` does. That can take one more turn.
- A leader's stall no longer counts towards `start_timeout_s` or any other timer of a match.
- In both referees, a seat forfeits if it is dropped after its opponent's `Finish`, and a substitute does not answer for
  the earlier player's hashes. The status and a replay of version 2 have new `remarks` for that, which older readers ignore.
- A late copy of an official's order no longer undoes a later order, and of two reissues at once only one gets a pass. An order
  that another has overtaken gets a 409. The status has `room.pause_orders`, and a request may name the state that it is meant for.
  Each order, and each `end`, now reads the match's status first, which takes one more commit.

### The league

- A large audience is shared with the hosts of other cells where there are too few gateways.
- An edge dials a dead host of another cell every 4 s, and logs an outage rarely.
- `deploy/league` uses UDP, encryption and cells of five by default, and a tenth of its players dial their leader's machine.
- `ironfield league witness` records a machine's own stalls, and `league merge` reports with and without them.

### Peak load

- A player that had given up a connection can no longer be displaced by it more than once.
- Three replicas that repaired their logs at once could wait for each other for ever. They no longer do.
- Both SDKs resend hash reports ahead of inputs, and late reports are judged without waiting for them to be saved.
- Clients do not go home to an edge that is far from their match's leader.
- Edges, hosts and the Rust SDK load the memory of several connections at once, and a turn costs them less.
- An edge that is not keeping up no longer dismisses ordinary standbys, whose clients dialled again without end. A client that means
  to move home sends the new, optional `Return` in place of `Standby`.
- A seat's first input number is saved before a `Welcome` tells it, so two processes are never given the same one.
- A short network outage is no longer taken for congestion, which delayed UDP turns for seconds afterwards.
- A host whose disk seems dead only now and then is replaced, instead of having a learner added and removed for ever.
- Hash reports are no longer lost when a player catches up across a failover.

### Instruments

- `scripts/acceptance` runs the project's claims at full size, and writes a table with the commit and the machine.
- `ironfield league witness` records a machine's stalls and its peers' silences, and `merge` reports with and without them.
  A fault in another cell, or of no server, no longer lifts the 2 s bound on a failover.
- The simulator runs the real UDP transport in some seeds. Its `--overload` seeds fill edges and links, and require recovery in 10 s.
- The load tester reports its own lag (`bot_lag_p99_ms` and others) and the cost of a host's return (`return_gap_max_ms`).
  It asks a second host for a pass after 200 ms, counts a failed machine's bots once it is back, and judges faults at one
  moment together.

### A returning host

- A spectator can no longer starve at a full edge. A client for which an edge has made no progress in 5 s gets
  `Overloaded`, and so moves to another.
- A host that returns catches up at a limited rate, and clients go home only to an edge that is keeping up.
  `scripts/host-return` measures a return.

### Standbys

- When a host or gateway goes silent, the other edges push turns to its players' standbys. A client asks for that with the new,
  optional `Watch` message. The SDKs' own alarm now comes after 140 ms, and is not repeated.
- The SDKs leave a dead or overloaded edge alone for 15 to 35 s, and give a first join 900 ms before they try a second edge.
- A TLS or WebSocket player whose path loses packets gets every turn through its standby too.

### Congestion

- An edge whose network is full [paces its UDP packets](../docs/datagram.md#congestion), stops its duplicates and tells its clients
  to wait, so a cell recovers when the load falls. `ironfield_edge_congested_threads` and `ironfield_edge_packet_limit` show it.
- Traffic between servers is marked with DSCP 20, for [networks that can send it first](../docs/operating/network.md#a-congested-network).
- A UDP client that is catching up at a full edge is no longer left in silence, which made it dial again and again.

### Admission

- A cell refuses new matches when their processor time or packets would be too short with one machine gone. That needs no setting,
  and `ironfield_cell_busy_ratio` shows how near it is.

### Identity

- `ironfield keys new` writes the cluster's id to `cluster.id`. A host refuses a data directory of another cluster
  or cell, and a call that reaches the wrong node counts as unanswered.
- A replacement that dies before it has a vote no longer holds up the recovery of its group.
- A second process with a node's id, or one that has been replaced, exits with status 3 and says why.
- `ironfield admin retire-cell` retires a cell, in place of deleting its key from etcd. Its number cannot be used
  again, and its replays stay readable in a shared archive. A cell that etcd does not list gets a 503, not a 404.

### Snapshots and results

- Servers hold a snapshot under the digest of its bytes, and serve it only while it is the winner of its vote. A revoked
  pass backs no snapshot, one player in two seats counts once, and a report without a vouch counts against every claim.
- The SDKs give up a snapshot whose own turn is disputed, even in a tie.
- [One table](../docs/backend/season.md#how-a-match-ends) says how a match ends. An outcome no longer ends the wait for a disconnected
  opponent, pauses do not count towards `finish_timeout_s`, and nothing that a no-show sends spares it the forfeit.
- A result has each seat's `turns_at_outcome`, in replays of version 2 too. `adjudicate` judges an outcome at that turn, and
  its ruling has `forfeits`, which includes a player who quits.
- Input numbers above 4026531839 are refused, and held back for reissued passes.

### Removed

- There is one format between servers, so a cell that is founded with a host absent has every feature. Data
  directories of earlier builds cannot be read.
- The old names are gone: `duty` and `Farewell` in the SDKs, and the hidden aliases of renamed flags. In the
  API's answers, `trunk` is now `peer_address` and `ailing` is now `degraded`.
- Every UDP client must read short packets.

### Recovery

- A replaced replica can no longer bring its group back, an old directory no longer passes as current, and two processes
  with one id no longer make two majorities. Each of these could fork a match.
- Matches no longer wait beside an intact majority after three clean stops, or in a group that was made with two copies.
- A new cell that lacks a host takes no match until `ironfield admin init` is run (`POST /v1/cluster/init`).
- A host that is rebooted while another is dead now waits for it, or for `accept-loss`, as after a power cut.

### Disks and the archive

- Each record of the write-ahead log has its own checksum, so a flipped bit costs one record and not a whole sync.
- What is archived is never replaced, and `accept-loss` and `accept-damage` no longer revive archived matches.
  After either, a group waits until it can read the archive.
- The results feed no longer skips a result that it could not read, and answers 503 if it has nothing else to
  give. A replay that fails its checksum is a 503 and not a 404.

### Failover

- Hosts notice a dead leader in 100 ms instead of 370, by heartbeats between hosts. `--failure-timeout-ms` sets that time (527e667).
- A cell refuses new matches and spectators beyond what it could carry with one machine gone (b6469f1).
- Hosts that abandon a founding and are drawn back in no longer vote twice in a term (fdfd34b).
- A handover no longer holds up a group for minutes after repeated stalls (9bb65ba).
- A pass lists edges so that neighbours are on different machines (79b9f9b).

### Shutting others out

- Each API key has its own share of a node's connections, requests, uploads and downloads.
- An order is carried out only once its audit line has been written, and a second line says how it ended.
- A pass holds one view and one standby at each node, and not at each thread. Spectators no longer make a cell refuse
  matches, and standbys of archived matches and revoked passes are closed.
- UDP callers without a ticket can no longer fill an edge's table or memory, stall it with acknowledgements, or push
  verified callers out with forged packets.

### Honest players

- The TypeScript SDK plays on and fails over in a hidden tab. `whileHidden` runs the rest of a game's loop there.
- `Transport::Auto`, the default, uses UDP and falls back to TLS. A dead or busy edge no longer causes TLS dials.
- UDP works at a host's second or floating address.
- A certificate for browsers no longer locks out games that ship `trust.pem`. Its expiry has a metric and two alerts,
  and fails the health check.
- The C library raises no SIGPIPE, may be called at exit, and catches its own panics. Build it with `--profile sdk`.

### The API

- A match has a result: its players, its times, each seat's outcome, and whether those agree. Officials can
  pause a match, remove a player and reissue a seat, and a match can pause for a disconnection. Replays have a
  version 2 with the result, and the SDKs can settle a dispute from one. See [docs/season.md](../docs/backend/season.md) (1fc1949).
- API keys have scopes, and each request that may change something is logged with the name of its key (2f08b96).
- A host no longer writes the file `roster` in its data directory. The file `registry` has the same list (53a947d).

### SDKs

- Every SDK keeps a standby connection, through which it gets late turns and moves to another edge. An option turns
  it off (9b0fead, 39363d2, 9bbf6f5).
- Unmodified 0 A.D. plays through a cluster with one command (1ebb155).
- There is a C# binding, laid out as a Unity package (5296a73), and a Bevy example (75fd5cc).
- `scripts/package-sdks` makes the crates, the npm package, the C libraries and the Unity package (91be54a).
- The Rust SDK no longer exports the servers' formats, and its test hooks need the feature `test-hooks`.
  `protocol::api::Pass` is now `protocol::Pass`, and `Failure::Dismissed` is now `Failure::Closed` (91be54a, 0b78d49).
- In TypeScript and C, a duty is now a request (9947341, 3c755cd).

### Builds and tools

- `cargo build --release` takes about 75 s on 32 cores, instead of over four minutes. For production there is
  a `dist` profile with full optimisation, which is built without bots or fault switches (9780e64).
- The crates are arranged by role, and most have new names (9ab5af4).
- Code uses the field's standard words. In the Rust SDK, `Duty` is now `Request` and `Farewell` is now
  `CloseReason` (4f7bce3, 3c755cd, 9947341, ed72ed4).
- A lint keeps clocks, I/O, threads and unseeded randomness out of the cores (1f891ad).
- The raw reports of load tests have moved from `docs/league/` to `benchmark-results/` (bc5c87f).

### Hosts

- A host's groups close their turns in cohorts, which share syncs and messages. `--cohort-seats` limits their size (86e2416, ff6a5d3).
- The flag `--standby` is now `--avoid-leading` (ea6cf96).

### The edge

- A turn over UDP takes less than half the bytes, because only a lossy path is sent repeats (593450d, 88dc493).
- One scheduler, one meter and one admission gate replace the separate mechanisms of overload control (115c453).
- TLS goes through rustls's ordinary interface (5b55ff2).
- Prefetching, the separate poller for edges' links, and the moving of players between threads are gone (a3e371a, 077cc44, e142b78).

### Failures and recovery

- A host that restarts with a provably current disk resumes without waiting for its peers, and
  operators' decisions survive restarts (641975f).
- Damaged logs and segments are repaired piece by piece. What is on no disk is reported, and
  `ironfield admin accept-damage` accepts its loss (e04b330).
- Matches can be created while one host of three is down (32c7fe4).
- A match is said not to exist only on fresh evidence, and idempotency keys survive changes of cells (bc1512d).
- Groups that stay empty are disbanded (54426cc).
- A slow disk or link no longer causes a loop of elections (f96d6a6).
- A leader always confirms its leadership before it lets a player in (615b3b7).
- The archive's copies converge after a loss, and replays are streamed (a3fb6a2).
- A player that moves to another edge keeps its old connection until the new one is accepted (40d5ddb).

### Upgrades and operation

- A node can advertise other ports, and another WebSocket URL, than it binds. `ironfield keys add-name` adds a
  name to the nodes' certificate (703b378).
- The API shows an operator's own certificate only to callers that dial one of its names, so nodes can reach
  each other at private addresses (1b3fa0a).
- The runbook's steps for a first cluster are commands, and a script runs them on a fresh system (c50a900).
- Everything that hosts store or send to each other has a format version. A host stops at data that it
  cannot read, instead of treating it as damage (287aa95, 2604b1b, 3fa40b3).
- A cell finds its peers again after all of them have moved to new addresses (b894507).
- A cell's health is judged from fresh evidence, and an operator's order that changes nothing is refused (e60fcf2).

### Clients

- A slow upload, a late hash report or a full edge no longer lets one client delay others (011598a).
- A match created without a seed gets a random one (b5007f3).
- The SDKs give the server's final hash, and say why a client cannot get in (55d0bff).

### Testing

- The simulator has lasting faults, slow disks and links, and hour-long runs (517e412, dfa5068). It checks
  Raft's invariants, and each regression script asserts that it reached its branch (6ffb251).
- The simulator runs two versions at once, and an upgrade is rehearsed on real processes (6855884, 9dd5f77).
- The load tester measures short failover gaps exactly (6d3719a).

## The first working system (a3b3c74)

Data written by this version has no format version, and later builds do not read it.

- The wire formats, the replay file and the HTTP API (3cf16e1, 619a15b, 2fa10e8).
- The rules of a match, and hosts that replicate them (5bfbae1, 897baf5).
- Clients connect over TCP, TLS, WebSocket or UDP (18a9c62, 9a74779). A QUIC transport was tried and removed (b644dc0).
- SDKs for Rust, TypeScript and C, a Python client, and a browser console (85b6976, 4de0ac6).
- A deterministic simulator, and a load tester for one machine or many (b5c2643, 2754c75, bad8d14).
- Limits on what hostile callers can cost a server (6c536b3, 29d9735).
