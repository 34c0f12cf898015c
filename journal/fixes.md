# Fixes by version

These lists were in the changelog, and keep the words of their time, which [the glossary](../docs/glossary.md) maps to today's. [bugs/](bugs) has the causes and the tests.

## In 0.5

- [One damaged piece cost a rescue every later turn](bugs/a-damaged-piece-cost-a-rescue-every-later-turn.md).
- [A drain counted a learner as a voter](bugs/a-drain-counted-a-learner.md).
- [A C# serialiser that threw was vouched for as an empty state](bugs/a-failed-serialiser-was-vouched-for.md).
- [A false suspicion pushed turns for a whole second](bugs/a-false-suspicion-pushed-turns-for-a-second.md).
- [A fast clock made readers wait for batches that had expired](bugs/a-fast-clock-made-readers-wait-for-expired-batches.md).
- [A flood was taken for a link's limit](bugs/a-flood-was-taken-for-a-links-limit.md).
- [A force-close deleted its group's live copy unread](bugs/a-force-close-deleted-the-live-copy-unread.md).
- [A fork blamed a forgery's victim, who had left its parent](bugs/a-fork-blamed-a-forgerys-victim-who-had-left.md).
- [A fork of a fork blamed a player who had only loaded a forged snapshot](bugs/a-fork-of-a-fork-blamed-a-forgerys-loader.md).
- [One seat withdrew a fork's first snapshot, and nothing was flagged](bugs/a-forks-first-snapshot-was-withdrawn-unseen.md).
- [A fork stayed paused for a player who was back](bugs/a-forks-pause-waited-for-a-report-of-no-turn.md).
- [A smooth fork's timeline had its parent's no-show](bugs/a-forks-timeline-had-its-parents-no-show.md).
- [An edge's freeze counted against a seat](bugs/a-freeze-counted-against-a-seat.md).
- [A full store was never swept](bugs/a-full-store-was-never-swept.md).
- [A late write of each high-water mark hid backups](bugs/a-late-high-water-mark-hid-backups.md).
- [A removal that was held up ousted a host that had returned](bugs/a-late-removal-ousted-a-returned-host.md).
- [A cheat quit without a forfeit, by lying about a turn before its reissue](bugs/a-lie-about-a-turn-before-a-reissue.md).
- [A local match promised a reload, and did not end if its bot was closed](bugs/a-local-match-promised-a-reload-and-never-ended.md).
- [A lone viewer of a lost cell's match got 503s for a minute or more](bugs/a-lone-viewer-missed-a-lost-cells-abort.md).
- [A lost cell's last results missed the feed and searches](bugs/a-lost-cells-last-results-missed-the-feed.md).
- [A lost key group was replaced without a word](bugs/a-lost-key-group-was-replaced-unasked.md).
- [A fork with `"players": []` gave an open seat a phantom player, and could keep names](bugs/a-nameless-fork-lost-an-open-seat.md).
- [A new cell trusted a restored etcd, and made matches twice](bugs/a-new-cell-trusted-a-restored-etcd.md).
- [Each new leader began every absence again, so a quitter could escape its forfeit](bugs/a-new-leader-began-each-absence-again.md).
- [A node held at format 3 showed defaults for another cell's match](bugs/a-node-held-at-format-3-showed-defaults.md).
- [A path's first loss could hold turns up for 300 ms, and jitter choked a large match](bugs/a-paths-first-loss-broke-the-rate.md).
- [A host that had been paused went on hearing a dead one](bugs/a-paused-host-heard-a-dead-one.md).
- [Every replay got a 404 after a move to a prefix with `ñ` or `~`](bugs/a-prefix-was-percent-encoded.md).
- [A cell that was refused for its number had already written to the real cell's archive](bugs/a-refused-cell-wrote-to-anothers-archive.md).
- [A no-show forfeited in a fork, though its substitute had come](bugs/a-relieved-no-show-forfeited-in-a-fork.md).
- [A timeline called a reload after a desync a lost connection](bugs/a-reload-was-called-a-lost-connection.md).
- [A replaced replica force-closed a group that had two intact disks](bugs/a-replaced-replica-force-closed-a-group.md).
- [A full cell's new host got no players, while the others' all moved](bugs/a-replacement-got-no-players.md).
- [A rescue made a batch that was too large to store](bugs/a-rescue-made-a-batch-too-large-to-store.md).
- [A rolling restart put all of a full cell's players on one host](bugs/a-rolling-restart-crowded-one-host.md).
- [A rush of costly seats overfilled an idle cell](bugs/a-rush-of-costly-seats-overfilled-an-idle-cell.md).
- [In a rush, every host gave out the whole room](bugs/a-rush-was-admitted-by-every-host.md).
- [A search called itself complete during a rescue](bugs/a-search-was-complete-during-a-rescue.md).
- [A second successor deleted replays that the first would have kept](bugs/a-second-heir-forgot-the-firsts-retention.md).
- [A second import reached no reader and no search](bugs/a-second-import-reached-no-reader.md).
- [A second look at a lost cell deleted its live copies unread](bugs/a-second-look-deleted-live-copies-unread.md).
- [A segment of an undone history stayed on a disk](bugs/a-segment-of-an-undone-history-stayed.md).
- [A host that started beside a slow store never used it](bugs/a-slow-store-was-never-used.md).
- [A stall, or a new coordinator, let a full cell take more](bugs/a-stall-raised-the-admission-limit.md).
- [A player whose standby died with its zone waited 1.5 s](bugs/a-standby-died-with-its-zone.md).
- [A store that lost its last seconds went unnoticed](bugs/a-store-lost-its-last-seconds.md).
- [Archived matches got a 404 while an emptied store was copied back](bugs/a-store-that-was-being-copied-back-denied-matches.md).
- [A store's wrong date expired fresh results and replays](bugs/a-stores-wrong-date-expired-fresh-results.md).
- [A successor gave 404 for a retired cell's matches that a restored store had lost](bugs/a-successor-denied-what-a-restore-had-lost.md).
- [A timeline had no finding for a seat that the match paused for, and dropped](bugs/a-timeline-missed-a-seat-that-was-dropped.md).
- [`accept-archive` was undone by a late write, by itself at another host, or said that nothing had changed](bugs/accept-archive-was-undone.md).
- [`accept-loss` force-closed groups beside a destroyed machine](bugs/accept-loss-force-closed-groups.md).
- [Fix](bugs/an-abort-kept-a-replaced-turn.md).
- [An aborted match had the replay of an ended one](bugs/an-aborted-match-had-the-replay-of-an-ended-one.md).
- [An `assign` undid a later `remove` that was answered](bugs/an-assignment-undid-a-repeated-removal.md).
- [A cell of 0.3 was closed without a wait for its keys](bugs/an-old-cell-was-closed-without-waiting-for-its-keys.md).
- [After the datagram key was retired, games lost their standbys and each failover took over 2 s](bugs/an-old-connection-hid-a-retired-datagram-key.md).
- [After a move in format 3, a host of 0.3 never passed `health`](bugs/an-old-host-waited-for-a-read-back.md).
- [An overloaded edge lost its players, and let nobody back in](bugs/an-overloaded-edge-let-nobody-back-in.md).
- [An overloaded UDP edge served nobody](bugs/an-overloaded-udp-edge-served-nobody.md).
- [An unused gateway limited its cell](bugs/an-unused-gateway-limited-its-cell.md).
- [A browser that uploaded a snapshot was disconnected](bugs/an-upload-made-one-long-message.md).
- [In format 3, backups passed beside a missing or stale mark](bugs/backups-passed-in-format-3.md).
- [A browser with WebTransport did not notice that its WebSocket was dead](bugs/copies-hid-a-dead-websocket.md).
- [Creates within a key's quota were closed with no answer](bugs/creates-were-closed-with-no-answer.md).
- [`destroyed --machine` did nothing, with status 0, at a host that had just started](bugs/destroyed-did-nothing-at-a-new-host.md).
- [`destroyed` was accepted for a machine that other hosts were in contact with](bugs/destroyed-was-believed-beside-a-running-gateway.md).
- [`ironfield dev` served a caller who had no key with the operator's](bugs/dev-lent-its-key.md).
- [The export skipped results for good if its tables were emptied while it waited](bugs/export-skipped-results-after-its-cursor-vanished.md).
- [In format 3, `decommission` lost the matches of two hosts that were cut off in turn](bugs/format-3-removed-hosts-that-had-met-again.md).
- [One address with no ticket locked everybody out of WebTransport](bugs/hang-ups-filled-webtransport.md).
- [`health --all` passed though the store or a whole cell had missed a step of a rotation](bugs/health-missed-the-stores-keys.md).
- [Idle hosts counted as room for the gateways' players](bugs/idle-hosts-counted-as-room-for-gateways-players.md).
- [After the archive had moved, two nodes got the same id](bugs/ids-began-again-after-a-move.md).
- [A joining node sent the operator's key to a server outside the cluster](bugs/join-trusted-the-games-issuers.md).
- [Hosts that had joined kept a retention that had been removed](bugs/joined-hosts-kept-a-removed-retention.md).
- [A state of over 37 MiB killed a TypeScript player](bugs/large-states-wrapped-in-32-bits.md).
- [Hosts deleted the last copies of matches while they reported the store as emptied](bugs/last-copies-released-beside-an-emptied-store.md).
- [With many broadcasts, players uploaded one snapshot without end, and offered parts got a 404](bugs/many-broadcasts-made-players-upload-without-end.md).
- [Machine images from before an upgrade passed for a power cut](bugs/old-images-passed-for-a-power-cut.md).
- [One match's recorded turns filled every disk, and the cell stalled](bugs/one-loading-filled-every-disk.md).
- [One spectator made a cell refuse every match](bugs/one-spectator-made-a-cell-refuse-matches.md).
- [A game with its own sockets was never told that it could not join](bugs/own-sockets-never-heard-of-a-failed-join.md).
- [One seat's padding ended a fork, or kept a match from being forked](bugs/padding-in-a-parent-ended-its-fork.md).
- [Pages of long-lived matches took gigabytes of a host, and stopped the export for good](bugs/pages-were-bounded-by-seats.md).
- [Players were dropped while every edge was full](bugs/players-were-dropped-while-every-edge-was-full.md).
- [One address with no key held up a node's API by asking for its public files](bugs/public-files-held-the-api-up.md).
- [A retired key still overwrote the archive, through a write that it had begun](bugs/retired-key-finished-a-write.md).
- [The clients of one process trapped once their states came to 4 GiB](bugs/saved-states-filled-webassemblys-memory.md).
- [Shunning sent clients to full machines, and took a busy node for a starved one](bugs/shunning-sent-clients-to-full-machines.md).
- [The store's log let its reader sign any request, and anybody could fill it](bugs/stores-log-gave-signatures-away.md).
- [A caller with no key took gigabytes of the store's memory](bugs/strangers-took-the-stores-memory.md).
- [The Helm chart misread values, and so shortened a retention](bugs/the-chart-misread-values.md).
- [The console misled its reader during an outage](bugs/the-console-misled-during-an-outage.md).
- [The export read its keys only once](bugs/the-export-read-its-keys-once.md).
- [The largest match's replay lost its ledger, and so its removals](bugs/the-largest-replay-lost-its-ledger.md).
- [The TypeScript SDK aborted Node 20](bugs/the-sdk-aborted-node-20.md).
- [A cell with the wrong store became a lost cell's successor](bugs/the-wrong-cell-became-a-lost-cells-heir.md).
- [Three lone cheats kept other matches on their host from being saved](bugs/three-cheats-kept-other-matches-from-being-saved.md).
- [A timeline and a fork got a 404 for a match that exists](bugs/two-404s-for-matches-that-exist.md).
- [Uploads were given up just before they finished, so suspensions kept no snapshot](bugs/uploads-were-shed-just-before-they-finished.md).

## In 0.4

- A timeline no longer blames an edge for a player's restart, after a fault in the lobby or a row of silences too brief to stall anybody.
- A cell with three edges no longer shuns two of them when the third returns during an overload.
- A timeline shows no stall that only a deposed leader felt, after its successor had taken over.
- Players are no longer moved because others have joined long matches, and little load moves among machines that wait for their cores.
- A slow machine's clients are not moved to machines that have lately been slow too, and hosts without edges no longer make overloaded edges seem slow.
- A force-closed key group is replaced though the lowest host cannot reach another. Any host that hears every vote tells it so.
- Two hosts that were cut off one after the other no longer make matches by themselves, which decommissioning both would have lost.
- A replay of a lost cell's match no longer gets a 404 at the moment of its rescue.
- A silent host is no longer removed with the last copy of matches that it made in a partition, after its partner there has lost its disk. `decommission` then asks for `accept-loss`.
- Matches that end together reach the archive and the results feed as fast as the store takes them. A host could write as few as 32 a second.
- A cell remembers what its hosts' networks could carry, and stops sooner on machines that something else has filled. No node is shunned while its peers are short of packets.
- A player who moves to a network with only IPv6 keeps playing, and a pass with IPv4 addresses works there through NAT64.
- A full uplink no longer stalls turns over TLS or WebSocket. Clients' connections now use CUBIC on Linux, or Reno where that is not allowed, even if the machine's default is BBR. Where it was, a snapshot now downloads more slowly over a lossy TCP path.
- Jitter no longer costs a large match its duplicates. A joiner tries another edge within 6 s of a slow handshake. A viewer finishes its snapshot though a newer one appears.
- When a machine dies, edges serve its players after their own, and no longer hold everybody's turns for a few new standbys. Inputs leave a gateway sooner, groups of players on TLS close their turns apart, and a search of live matches costs a host less.
- An edge whose paths to most hosts lose packets no longer keeps its players waiting for over 2 s.
- A group whose segment is damaged elects a leader, though its third replica was cut off while both others were replaced.
- A slow or dead store no longer fills a host's memory, makes players upload a snapshot twice, or keeps results waiting behind saves. A large match is archived from a full disk too.
- A host with a wrong clock, or with no way to the store, no longer keeps its matches' results from the feed. Failed parts of an upload are retried, and abandoned uploads are aborted.
- A store that has been emptied or restored from a backup denies nothing until `accept-archive`. An heir keeps a retired cell's replays for as long as that cell would have.
- A cut-off that turns up after its match's result may have expired has `may_have_had_result`.
- A divergence's sides name the players who sent their hashes, in `senders`. Liars can no longer end a match by filling it with flags that outvote them.
- A late hash report is flagged within 40 turns in a long match too, and a match with a report that was never compared is `unconfirmed`.
- `adjudicate` blames no victim of a forged snapshot, however many snapshots follow. Beyond about 512 it gives an error for a forgery.
- [A fork has the seats](../docs/backend/saves.md#a-forks-seats) that its ancestor had at that turn, and lists the players whom its `players` replaced. That needs format 4.

## In 0.3

### Holds and seals

- A held match answers the retry of an assignment that it has saved.
- A group that has lost two disks also stops if one of them was accepted as lost soon after a wipe, or if damage has taken a former member's record of leaving.
- With a bucket, backups of every host no longer pass for a power cut, so they change no turn and revive no pass. Their groups stop until `accept-damage`. After a power cut, matches wait up to 5 s for a bucket that is down.
- After a power cut, a lobby, a pause or a match in which a seat has given an outcome waits ten minutes for its players, not 30 s. It no longer ends without them, and backups no longer change its turns. An open seat is not waited for.
- A claim of later turns counts until the first turn after a hold has closed. A player who comes later still is sent away, and the status names its seat in `other_history`.
- A hold ignores a seat that has left and claims that its turns rule out. A client that sends no `Link` confirms no turn that is in doubt, and its match is cut off if no other seat does.
- The players of a match whose loading backups have undone hear within seconds that it is cut off. No retry makes a lost match again once a client or a backend has heard that.
- A new match can no longer get the outcomes of a held or cut-off one that has just left its hosts.
- A change of leader no longer prolongs a hold, and one dead host no longer stops a held match whose players are back.
- Backups from before an upgrade from format 1 are held beside a dead host too.
- After a hold, a match that backups may have lost gets a 409 that says so, not a 404, even once its group is disbanded.
- A seal keeps a fork that was just made, the idempotency keys of any remaining disk, and turns that a replica has only in its log. It keeps the last turns if two waiting players confirm them, also through a restart. It keeps files that it cannot read, and `decommission` and `close-cell` wait [until they are read or given up](../docs/operating/data-loss.md#damaged-disks). A stopped host that may have a sealed match's last turns is not removed unless its loss is accepted.
- A match of a sealed group that no disk knows gets a 409, not a 404, and its players hear of the cut-off. They also hear of it from a distant replica, and a restarted game is no longer told that a new input was saved.
- `accept-damage --all` lists the matches of a replica that runs on beside two blank disks.
- A shortage of memory no longer passes for a damaged segment or a bad replay.
- A follower of a very busy group catches up.
- One player who joins afresh no longer revives an ended match after backups. With folders, a held lobby that lacks a player waits for a dead host, and is cut off after ten minutes.
- After a power cut just after `from-replay`, players get the match's true `head`.
- A host that has fallen behind no longer waits for the log of a leader that has left its group.
- A match whose group is on no disk gets the 503 that names `accept-damage`, even if hosts remember different leaders of it.

### Results, saves and forks

- `suspend`, `save` and `fork` wait up to 10 s for players who have lost their edge, where they succeeded with no snapshot. A `save` whose match ends meanwhile gets a 409.
- A result is never `agreed` if a seat was outvoted, even after a backfill or in format 1, or if any two of its outcomes differ.
- A newcomer's, a substitute's or a restarted game's divergence is flagged even if the seat's last game had diverged too, and its state never passes for that game's in a postmortem.
- Seats in play that have yet to report count against a flag's majority, so quick liars outvote nobody. A second flag names the minority once it is sure.
- `adjudicate` blames a snapshot whose bytes are false under a true hash on those who vouched for it. The remarks have each snapshot's `digest`, and keep a forgery however old it is.
- A substitute no longer forfeits for its forerunner's drop or no-show, a removal no longer excuses a player who gave an outcome and quit, and no match is resumed for a newcomer who left while loading.
- After `start`, nobody is a no-show before `start_timeout_s`, however the match ends.
- An assignment's retry is answered after a reissue to the same player.
- The example referee rules on matches with an open seat, and names the former occupants who forfeit. It follows every cell's feed, and voids a cancelled lobby.
- A `Leave` or `Finish` that is held back behind inputs no longer makes a rival a quitter or a no-show.
- A fork no longer ends for a newcomer who never played in its parent, and sends no snapshot to a seat that vouched for other bytes. Its referee does not blame a seat that may have been misled in the parent, which an archived snapshot lists in `second_hand`.
- Two losers can no longer hold a match of over eight seats open. The wait grows with the seats in play that give no outcome.
- A substitute has its own `drop_after_s` and `start_timeout_s`, whatever its forerunner was doing.
- A game that takes its seat back with `renew` reports no stall for the time in between.
- An `end` just after `suspend` no longer loses answered inputs and assignments from the fork, and a `suspend` just after `end` no longer overrides it.
- A fork, a fork of a fork and a match from a replay have the players, former occupants and departures of their turn, and the outcomes of the seats that had left. A match that names only some players keeps those. A `null` in `players` opens any seat. These need format 3.
- A seat that was removed in a lobby or a last pause stays removed in every fork.
- A fork's retry gets the first answer whatever has become of the parent, and never a pass for an open seat. A leader attaches nobody to an open seat. A fork is listed once.
- A fork no longer pauses at its start for a player whom its parent was waiting for.
- During an upgrade from format 1, a replay with an assignment or a backend's input gets a 409, and no longer aborts upgraded hosts. A log that has one loads.
- A replay that is refused leaves no match, and one with many snapshot votes no longer slows other matches.
- The first keyed creates after a cluster's start no longer each ask every cell.
- A spectator is told that turns are lost even if the replicas are 1.5 s apart. It is no longer told so of a sealed match whose replay is archived.
- A desync's evidence outlasts an outage of the archive, and its leader's death during one. It waits in `unarchived`, in two machines' data directories, and `close-cell` and `decommission` wait for it. A host that stopped with some must run again before its removal, or have its loss accepted. An official's pause archives its snapshot across a change of leader.
- `save` no longer starves in a slow match with a seat away, nor succeeds with nothing archived during an outage.
- A read-only key cannot read a live match through its fork's replay.
- A list of forks gets a 409 in format 1, not a 503.
- A large match takes its seats' inputs while its backend sends much.
- The fork of a cut-off match no longer expects a player who left in its last pause or its lobby.
- In a match that names its players, a reissue or a removal no longer gives sound games `OutOfSync` for a desync that has healed.
- No flag is withheld. In a large match, flags list fewer hashes after 32 MiB, or while they pile up.
- Liars who differ and report first no longer give honest games `OutOfSync`.

### The archive and the API

- With a bucket, a zone that was cut off gave out results while the others said that the feed had ended. It now answers 503 for those, until another zone has heard of them.
- With folders, the same happened if that zone gained a host or renamed one. Neither now lets it archive alone.
- A host that cannot reach another hears of its longer retention from the rest, and no longer deletes replays by the old one.
- A cell that moves its archive or lengthens its retention after `close-cell` must be closed again, and `close-cell` waits until a move has been read back. `retire-cell` could lose its replays.
- A host that was cut off or removed could delete replays by a retention that the cell had since lengthened. Replays now expire only while most machines answer.
- A large match's timeline is no longer lost if one write to the archive fails. The replicas keep the match until it is stored.
- With folders, one dead host no longer stops the feed for a new reader of a cell over 14 days old, or any postmortem. After `accept-loss`, an unknown match gets its 404 while that host is away.
- A search no longer lacks matches without naming their cell: after hosts on a shared folder were replaced, after an old file of a bucket's index was damaged, for a match that was archived long after its end, or for a player's id that begins with a spacing accent.
- Players' ids leave the search index within a week after a lifecycle rule has deleted their matches. `health` names a bucket's damaged status that keeps searches incomplete.
- A search's `from` and `to` take seconds with a fraction.
- Retention keeps a match's snapshots, attachments and list of forks for as long as the match, and its result for as long as any cut-off of it.
- A bucket that is emptied slowly denies no match, though hosts restart meanwhile. One `accept-archive` accepts an emptied bucket.
- Folders no longer deny archived matches after some pairs of wipes and restores. `health` passes only once a refilled host has saved that its folder is whole.
- Beside a silent bucket, a request about an archived match and a search are answered within 30 s.
- `save` no longer answers 200 without a snapshot because the archive was down for longer than its vote was kept.
- An error no longer passes for a bucket's refusal to replace an object.
- Unread answers count against their API key, up to 128 MiB, and an HTTP/2 stream that stalls for 30 s is reset. The read-only key could fill a node's memory.
- Searches and listings no longer hold up turns, and searches no longer make a cell refuse creates. A page of a search ends at 8,000 seats.
- A cell takes no idempotency key until etcd lists it beside the other cells. It could make a second match for a key, or stop the others' keyed creates. If an older build has done that, `health` names the cell, and `retire-cell N --accept-loss` ends it.
- An emptied etcd gets a thousand cells back in one transaction, and nodes log in again to a restored one.
- A node that has just started gives a 503 until it knows the cells. A cell that is cut off from etcd hears of a new cell from that cell.
- An unknown `region` gets a 400 only once etcd confirms it, and otherwise a 503. A region's former name gets the same, except in a retry. A gateway needs no `region` of its own.
- The fork of a match in no region stays among the cells that have none.
- Passes for another cell's match no longer name edges that are gone, and a host that is cut off from its cell is passed over.
- After a retirement, the feed and searches no longer omit the cell silently, a retried create gets its match, `GET /v1/matches?cell=` gives an empty page, and a dead host of the heir slows nothing.
- A timeline keeps a short freeze, lists each stall once, and does not blame a newcomer for its empty seat. A live match's is never denied, and an archived one never goes back.
- A timeline shows no stall for turns that a follower relayed, and blames no player for an edge that closed its connection or receives nothing. The overview keeps the minutes that a restarted host had counted.
- One full archive folder no longer stops the repair of the others. Players' ids no longer stay in index files that two hosts wrote at once.
- An expired match is no longer served as cut off by a host that missed a sweep.
- The feed still waits for a stream's missing last batch after any restart, and after its cell's retirement.
- A retried create makes no match in a cell that `close-cell` has found empty, and asks for a new key.
- A new cell's archive records its founding before `health` first passes.
- `/metrics` has every listed counter from the start.

### Operators' commands

- Two `keys rotate` at once could leave a stale `trust.pem`. They now take turns.
- `health` passed a few seconds too soon after a disk was replaced. Replacing the next one at once left searches incomplete until `accept-damage --untraced`.
- `give-up --undo` with nothing to undo says that it is in doubt while another host is silent. It takes back a loss that was accepted there.
- A host that is being decommissioned stays out of a key group that it founds.
- `health` and `drain` notice a cut between two hosts' APIs that works one way.
- A node that runs out of descriptors while it starts tries again, and no longer exits.
- A new cell takes no list of cells from an etcd that is half written back.
- An `admin` order that exits with 0 is in effect, and one that is refused has changed nothing. Any other failure says that it is in doubt, and is safe to repeat.
- A refused `accept-loss` or `accept-damage` no longer takes effect at hosts of format 1.
- `give-up`, its `--undo` and `decommission` need most of the cell's hosts, in more than one zone, and otherwise get a 503. Of two decommissionings that would leave too few hosts, one is refused.
- `remove` no longer takes a group's last copy on a cut-off host's word, and waits until enough hosts can record it.
- `decommission` does not call a new host with a reused id removed. `give-up --undo` fails for a removed host.
- `drain` checks again when it is repeated. One that has begun and cannot finish gets a 503, not a 409.
- An interrupted `keys rotate` can be repeated.
- A gateway, or a node of another cell, no longer passes `accept-loss` or a group's `accept-damage` to a host of format 1, which could change saved turns, nor to one of a02fbb64 that would pass it on. It answers 409.
- A node that `format_max` keeps back shows all of a match's status and of the feed, and gives the same replay as the others.
- During an upgrade, `start`, `inputs` and `assign` get the documented 409 at once, though a host of format 1 leads the match. So does a create with an open seat, one seat or over 8.
- Two `close-cell`s at once no longer close every cell. Both may be refused.
- The chart no longer gives gateways a cell's settings for hosts.
- `drain` is refused while a group of the host has no majority even with it. It is refused, and `health` fails, while the hosts that would stay cannot call each other's API.
- `health` fails while an archive folder's disk is nearly full. `close-cell` waits while part of the feed is missing.
- A host is not removed just after it has been given a group, nor while fewer than three would stay.
- A new cell that `format_max` keeps to format 1 waits for `admin init`. One whose founding was interrupted needs none after two hosts are replaced.
- With folders, a zone that is given up counts as the third until its hosts are removed, so one zone alone gives out no result.

### Clients and the console

- A Rust, C or C# game that is far behind leaves a dead edge at once. Its unplayed turns now wait in its memory, as TypeScript's do.
- An outvoted game reloads however long the snapshot's upload takes, and its reload does not make it `Lagging`.
- A substitute who is named in a lobby or a pause has its whole `start_timeout_s` to come. The example referee no longer voids a fork that ends before its parent.
- After `renew`, no SDK says `InputSaved` for another game's input. A renewed client can always send, and takes its seat back from a game that has only just started.
- A broadcast's viewer is told of a cut-off in a match with a spectators' delay, and of a split. It keeps its snapshot if an origin fails as the match ends.
- A viewer leaves a cache whose head is stuck, no longer freezes at each return to one that hangs, and tries every cache before it takes a refusal as final. `renew` keeps the cache in use.
- A viewer catches up after its snapshot is withdrawn, and plays the last turns of a match that ends in a pause at their pace.
- `deploy/nginx.conf` serves no head that is over 10 s old, and passes at most 256 requests of one address to the nodes at once.
- A player's stall that is reported during a change of leader reaches the timeline.
- The console names the player who had a seat when it diverged, marks suspended matches, says when matches cannot be listed, and shows a fork's passes. A double click or a retry no longer pauses, kills or forks twice. Remove and Reissue spare a player who has just taken the seat. Its timelines and lags no longer make false statements.
- The Bevy example works with more than eight seats.
- A client that is far behind keeps its seat, and gets its match's last turns. Others' signals no longer stop its inputs, and TypeScript stays connected. A TypeScript spectator whose queue is full gets `connected` every 5 s.
- A game that began from a snapshot gets `OutOfSync` when it is outvoted, and its state reaches the postmortem. An outvoted game plays on until a snapshot from after its bug has come.
- In a tie that other seats could still break, the SDKs wait up to 25 turns before `OutOfSync`.
- With the pass of a later assignment, `renew` no longer sends the earlier inputs, outcome, `Finish`, `Leave` or vote to pause.
- A game that has lost its seat to a newer one no longer takes that one's input numbers through its standby.
- Players learn of gateways that return at new addresses. Passes, `Move` and the Rust SDK keep edges of every transport in a large cell.
- A deposed leader passes on no signal of a revoked pass. A signal takes up to 50 ms and one commit longer.
- A standby of version 1 is sent no turn that needs version 2. A client that starts from a snapshot learns who is lagging.
- Joiners of a busy match catch up in time across regions, and get a seat's copy of a snapshot if the archive is silent for 2 s.
- An edge does not repeat a vote to pause that has been granted, nor keep a client waiting for one leader after another.
- A viewer of a match whose turns are lost gets a 409.
- A player whose standby brings its turns no longer dials a dead edge for ever, with no input saved.
- Over UDP, jitter no longer makes an edge slow down a match whose turns take several packets.
- With `periodic_uploads`, a full snapshot cache no longer has players upload without end, or keeps joiners waiting.

## In 0.2

### Recovery

- A host whose disk hangs no longer stops the groups that elect it, and idempotency keys are repaired from the pieces on several disks.
- `accept-loss` no longer lets a group go on without a turn that it may have lost. The group stands still until `accept-damage`
  [seals it](../docs/operating/data-loss.md#damaged-disks), which cuts its live matches off, or forgets the key group's idempotency keys.
- After a power cut, a match is [held](../docs/protocol.md#recovery-checks-and-aborted-matches) until its players are back. It is cut off if one has had a turn that the hosts lack.
- A match whose group no disk has gets a 503, and no 404, until `accept-damage`.
- Turns are reported lost only after their hosts have been asked again.
- No command is needed when two machines that booted on empty volumes get their own back, or when a new host meets an empty group.
- A wiped host no longer joins the cell of a stray directory, and a running host replaces a deleted restart marker.

### Matches and the API

- A match has 1 to 250 seats. Above eight, more than half of the seats decide a pause, and older SDKs are refused with `BadVersion`.
- [Seats can be open and change hands](../docs/backend/seats.md). A backend can start a match early, and put its own inputs in a turn.
- [`suspend`, `save` and `fork`](../docs/backend/saves.md) save, resume and rewind a match. One that has recorded turns waits for a player who is loading them.
- Any number of viewers can watch a [broadcast](../docs/backend/broadcast.md) through a cache or CDN. Spectators' passes that a cell has no time for are refused.
- After [a desync](../docs/games/desyncs.md), the API and the console name the part that differs and give each side's state. An outvoted client reloads and plays on.
- [`GET /v1/search`](../docs/backend/search.md) and the console find live and archived matches. Every `search` ignores letter case, and finds a seat's former occupants.
- A match's [timeline](../docs/backend/timelines.md) shows why it lagged.
- The feed takes `wait`. With a bucket it is cheaper and quicker, but its end, like a 404, needs most of the cell's machines.
- Cells have a `region`, which a create can name. `GET /v1/cells` and `admin health --all` show every cell's health and room.
- A closed, added or retired cell no longer slows or fails creates. A dead one fails only [its own keys](../docs/backend/api.md#errors-and-retries), at once.
- An ended match stays on its replicas for an hour if a client has read it too slowly.
- JSON may have `2.0` for 2, and `null` for a field that is left out. A refusal names its field.
- A WebSocket request may have 16 KiB of headers and cookies, and every refusal gives its reason.

### SDKs

- A game can send [signals](../docs/games/connections.md#signals) to chosen seats, and read each seat's ping and lag. It is told when a match is suspended or cut off.
- A player who restarts gets a snapshot of any size, if another can upload it. Uploads are about twice as fast over UDP and on long paths.
- A laptop that wakes no longer takes the seat from a game that was started since. `renew` refuses a pass for another match or seat.
- A player whose `leave` crosses its dropped rival's return is no longer the quitter, and a late outcome confirms its match.
- Players join and stay on paths with a round trip of seconds. Browsers behind one proxy fail over within 2 s.
- In Rust, C and C#, a spectator whose first edge is slow to connect tries the next after 250 ms.
- A frozen player is dropped `drop_after_s` after it was last heard.

### Operating a cluster

- One alert, `PlayersSuffer`, pages for whatever players feel, and names the cause. Health's problems have stable names, each with [a remedy](../docs/runbook.md#alerts-and-problems).
- `admin decommission` [takes a host out](../docs/operating/scaling.md#decommissioning-a-host), and its id can be used again. A gateway leaves its cell when it is stopped, or after 60 s of silence.
- There is a [Helm chart](../deploy/helm/README.md). `admin drain --wait` waits until a node can be spared, and `/readyz` until a restarted host's replicas are current.
- A cell in [three zones or nearby regions](../docs/operating/zones.md) keeps room to lose one. Standbys and the archive's copies span zones.
- etcd may have authentication. A new cell takes no match until etcd lists it, and no longer takes an emptied etcd for a new one.
- A bucket may have a lifecycle rule, lack `DeleteObjects`, or be behind a slow link. One that has never worked fails `health`.
- When a loaded machine dies, its players are back sooner and other players wait less. Players learn the address of a node that restarts elsewhere.
- Standbys over TLS may use all of an edge's spare descriptors. Over UDP they no longer count against `connections_max`, and a node takes about 1.3 times that many.
- `--udp-sender raw` or `packet` about halves the kernel's time for each UDP packet sent. It [needs a privilege, and bypasses the firewall](../docs/operating/raw-udp.md#the-raw-sender).
- Matches take less memory, and a host's own players get their commands back about 5 ms sooner. `--edge-tick-us` delays turns only at a gateway.
- Admission charges new seats by their transport, and `--admit-all` turns it off for measuring.
- Hundreds of thousands of keyed creates in an hour no longer stall a host.
- Nodes on one kernel count as one machine unless `machine` says otherwise. `health` fails if that leaves two.
- Data directories, archive folders and new keys folders are closed to other users.
- Keys, certificates, settings, workloads and traces may have byte order marks, or be UTF-16. A trace's columns are found by name.
- A node refuses to advertise an address that nobody can dial, and warns of small UDP buffers.
- A core carries [about 1.5 times the matches](../docs/performance.md#matches-on-a-core), and twice as many with the raw sender. A match takes less memory.
