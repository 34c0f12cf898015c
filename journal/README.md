# The journal

The journal records why Ironfield is built as it is. Each entry covers one decision: the problem, the options
with their measurements, the choice, and the wrong guesses on the way.

An entry describes the code as it was when the entry was written, and is not rewritten afterwards. For how
things work today, read [docs/architecture.md](../docs/architecture.md). Older entries use
[older words](#older-words), and cite the [promises](../docs/guarantees.md) by number alone.

## Replication and failover

| Entry | The decision |
|---|---|
| [groups](groups.md) | Groups are founded on demand, and a match's id names its group. |
| [batching](batching.md) | How many rooms share a group, and how long the log waits before a sync. |
| [failover](failover.md) | Elections use our own timers and a fixed order of succession. |
| [failure-detection](failure-detection.md) | Hosts exchange heartbeats, so a dead leader is noticed in 100 ms. |
| [slowness](slowness.md) | Timeouts follow measured delays, so that slowness causes no election loop. |
| [placement](placement.md) | A degraded host costs only itself, and two hosts can found a group. |
| [cells](cells.md) | A cluster grows by cells, and nothing on a turn's path waits for etcd. |
| [membership](membership.md) | A process has one view of who is in the cluster. |
| [identity](identity.md) | Directories, connections and calls say whose they are, and an id has one process. |
| [admission](admission.md) | A cell takes only what it could carry with one machine gone. |

## Disks, restarts and upgrades

| Entry | The decision |
|---|---|
| [write-ahead-log](write-ahead-log.md) | One frame for each sync and one checksum for each record, so that a loss is noticed and stays small. |
| [recovery](recovery.md) | A restarted replica asks its peers before it trusts its disk. |
| [safe-restart](safe-restart.md) | A proof kept in memory lets a host restart beside a dead one. |
| [recorded-membership](recorded-membership.md) | Foundings, incarnations, invitations and tombstones replace what recovery used to infer. |
| [repair](repair.md) | Damaged logs are reassembled from the pieces on all disks. |
| [formats](formats.md) | One format number versions all that servers store and send. |
| [archive](archive.md) | A match leaves its replicas only once the archive holds it safely. |
| [write-once](write-once.md) | Archived objects are never replaced, an accepted loss revives no match, and unreadable is not absent. |
| [archive-repair](archive-repair.md) | Archive folders compare their contents and repair each other. |
| [streaming-replays](streaming-replays.md) | Replays move through temporary files, in bounded memory. |

## The edge and its clients

| Entry | The decision |
|---|---|
| [edge](edge.md) | A client is a cursor into shared turns, and has no queue of its own. |
| [burst](burst.md) | What happens when 20,000 clients reconnect at once. |
| [overload](overload.md) | What an edge thread does when it has too much work. |
| [edge-scheduler](edge-scheduler.md) | One scheduler, one meter and one gate replace 22 mechanisms. |
| [congestion](congestion.md) | Each edge thread paces its packets by what all its clients lose, and how long they wait. |
| [second-path](second-path.md) | A follower relays turns when the path from the leader stalls. |
| [one-client](one-client.md) | Three ways in which one client could harm others, and their cures. |
| [descriptors](descriptors.md) | One budget shares out a process's file descriptors. |
| [shares](shares.md) | Each API key and each pass has a share of a node, and an order waits for its audit line. |
| [transports](transports.md) | Our own UDP transport on Noise, compared with QUIC. |
| [udp-by-default](udp-by-default.md) | Three holes in the UDP transport are closed, and TLS is tried only when no edge is heard. |
| [bytes](bytes.md) | Repeating only what a path's losses justify, and shorter headers. |
| [tls](tls.md) | What TLS costs for each turn, and what was tried to lower it. |
| [prefetching](prefetching.md) | A server loads the memory of sixteen connections at once, since it mostly waits for memory. |
| [cold-clients](cold-clients.md) | A client leaves idle sockets alone, and bots are loaded into the cache in groups. |
| [certificates](certificates.md) | A client says which authority it trusts, so a public certificate locks nobody out. |
| [client-failover](client-failover.md) | A client acts on silence, and dials other edges in parallel. |
| [standby](standby.md) | A player keeps a second connection, and asks there when a turn is late. |
| [returning-host](returning-host.md) | A host that returns catches up under a budget, and no wait at an edge is endless. |
| [pushed-turns](pushed-turns.md) | Survivors push turns to standbys, clients leave dead edges alone, and a lossy path uses both connections. |
| [jitter-buffer](jitter-buffer.md) | One late turn sets the playback delay, which then drains away. |
| [sdk-packages](sdk-packages.md) | What the SDKs make public, how they are packaged, and a real game as a test. |
| [web](web.md) | The browser SDK is a port, held to the Rust one by shared vectors. |
| [hidden-tabs](hidden-tabs.md) | In a hidden tab, a worker keeps time for the client and the runner. |

## Matches and the API

| Entry | The decision |
|---|---|
| [divergence](divergence.md) | Hash reports are stored with the turns, so a late one can be judged. |
| [snapshots](snapshots.md) | A snapshot is uploaded only when a joiner needs it. |
| [control-plane](control-plane.md) | Any node answers any request, and waits out a failover. |
| [idempotency](idempotency.md) | Idempotency keys survive when cells are added or retired. |
| [overflow](overflow.md) | A large audience is shared with the gateways, and then the hosts, of other cells. |
| [health](health.md) | Health checks and 404s need fresh evidence, and fail closed. |
| [forged-snapshots](forged-snapshots.md) | Snapshots are held under their digest, and served only while they are the winner. |
| [season](season.md) | Results and officials use only the events that shipped clients know. |
| [endings](endings.md) | One table ends a match, and an outcome is judged at its own turn. |
| [scopes](scopes.md) | API keys have three nested scopes, and every change is logged with its key. |

## Performance and deployment

| Entry | The decision |
|---|---|
| [baseline](baseline.md) | The first measured version, with which later ones are compared. |
| [cpu](cpu.md) | Where the processor time goes, and the attempts to cut it. |
| [cohorts](cohorts.md) | A host's groups close their turns together, to share syncs and wake-ups. |
| [small-machines](small-machines.md) | Tuning for one-core machines. |
| [one-core-runs](one-core-runs.md) | The league on up to 100 one-core machines, which carried 35% of their share. |
| [deployment](deployment.md) | The runbook's commands are run as written, under systemd and in a container. |
| [build](build.md) | One quick build for trying Ironfield, and one for production. |

## Testing

| Entry | The decision |
|---|---|
| [simulator](simulator.md) | How the simulator works, and the bugs that its seeds found. |
| [model-checking](model-checking.md) | A model of recovery, the two forks that it found, and the rules that it needs. |
| [tests-that-can-fail](tests-that-can-fail.md) | Coverage marks, planted bugs and mutants keep the tests honest. |
| [readability](readability.md) | A new reader checked the tree, the comments and the size of a turn's path. |
| [fuzzing](fuzzing.md) | Fuzz targets corrupt real traffic instead of sending random bytes. |
| [league](league.md) | How the load tester measures, and checks the promises. |
| [witnesses](witnesses.md) | Each machine records its own stalls, and a rule fixed beforehand makes them faults. |
| [instruments](instruments.md) | The load tester reports its own lag, and the simulator runs UDP and fills edges. |
| [reference-game](reference-game.md) | The demo game is cheap to run, yet exposes any wrong byte. |
| [audit](audit.md) | What an independent client and checker found under faults. |
| [first-day](first-day.md) | What tripped up a newcomer who followed the documents. |

## Older words

The project once had a vocabulary of its own, which older entries and commit messages still use. The
[glossary](../docs/glossary.md) defines today's words.

| Older word | Today |
|---|---|
| ailing, sick | degraded; in the simulator, having a lasting fault |
| anchor, stand-in, goodbye, receipt, witness, bulletin, standing | gone; see [recorded-membership](recorded-membership.md) |
| ballot | hard state; in a room, a snapshot vote |
| book, witness (in the simulator) | match model, client checker |
| borrow, lend | copy a log from a peer (state transfer) |
| calm, storm | faults one at a time, overlapping faults |
| directory (of a cell) | key group |
| doorway, lobby | admission gate |
| duty | request (in the SDK), effect (in a room) |
| evening | a run of the load tester |
| farewell | close reason |
| filing, recall | a stored hash report, and scanning for those |
| hitch | stall |
| lane, budget, pairs | the scheduler's classes and deadlines, which replaced them |
| the league | the load tester |
| patience | timeout |
| question | RPC |
| referee (in the server), steward | sequencer, lifecycle |
| reference game | demo game |
| seal | compaction |
| spacer | staggering the groups' ticks |
| standby (of a host) | `--avoid-leading` |
| stranger, unticketed | unauthenticated connection |
| trunk | upstream connection (edge to host), peer connection (host to host) |

The crates had other names too.

| Older crate | Today, under `crates/` |
|---|---|
| `room`, `replica`, `edge`, `archiver` | `core/room`, `core/host`, `core/edge`, `core/archive` |
| `host`, `gateway`, `store`, `registry` | `server/host`, `server/edge`, `server/storage`, `server/membership` |
| `datagram`, `tls` and `trust` | `transport/udp`, `transport/tls` |
| `client`, `client-c` | `sdk/rust`, `sdk/c` |
| `league`, `game` | `testing/loadtest`, `testing/demo-game` |

## Bugs

Each bug has one file, which says how it showed, what caused it, how it was fixed, which test shows it and what the fix cost.
The ids are those of the independent reviews. The [known issues](../README.md#known-issues) list the bugs that are still open.

| What went wrong | State | Id |
|---|---|---|
| [A backup that no host can know to be old passes for a power cut](bug-unwitnessed-backup-passes-for-a-power-cut.md) | open, no fix is possible | R5 |
| [A cell forgot the hosts that only one of its own had seen join](bug-a-cell-forgot-hosts-that-only-one-had-seen-join.md) | fixed in part | a tester |
| [A client that sends no `Loaded` is not told of a withdrawal if no hashes differ](bug-an-older-client-is-not-told-of-an-undisputed-withdrawal.md) | open, no fix is possible | K2 |
| [A client that was still reading an ended match was cut off with `NoSuchMatch`](bug-a-slow-reader-was-cut-off-after-the-end.md) | fixed in part | a tester |
| [A divergence is flagged late if its scan is slow](bug-a-slow-scan-makes-a-flag-late.md) | open | a tester |
| [A folder that came back after its accepted loss was not missed if it went again at once](bug-a-folder-that-returned-was-not-missed.md) | fixed, but for a host that is still cut off | a tester |
| [A group can begin an era that it has forgotten a second time](bug-a-forgotten-era-is-begun-again.md) | open | the simulator |
| [A host that knew its disk to be old vouched for its folder](bug-an-old-disk-vouched-for-its-folder.md) | fixed in part | a tester |
| [A host that missed a move of the archive took the old bucket for the cell's](bug-a-host-that-missed-a-move-used-the-old-bucket.md) | fixed, but for a host that stays cut off | a tester |
| [A host that returns after its accepted loss serves another version of a replay](bug-a-returned-folder-keeps-another-version.md) | fixed in part | a tester |
| [A key group that never had a leader needs `init` beside a new host](bug-an-unused-key-group-needs-init-beside-a-new-host.md) | open |  |
| [A loser gets a draw if its opponent sends `Finish` before it is dropped](bug-an-early-finish-gives-a-draw.md) | no fix is possible |  |
| [A match gets a 404 if nothing is left of the hosts that held it](bug-a-cell-that-leaves-nothing-passes-for-a-new-one.md) | fixed where the archive is left, and open otherwise |  |
| [A new cell beside an emptied etcd passes for the cluster's first](bug-a-new-cell-passes-for-the-first.md) | open, no fix is possible | a tester |
| [A quitter gets back in if its rival's own network holds her answer up](bug-a-rivals-slow-answer-lets-a-quitter-back.md) | open | a tester |
| [A replica goes on waiting for a host after many rollbacks](bug-a-replica-waits-after-many-rollbacks.md) | open | the simulator |
| [A wrong clock that has left no sign ranks two accepted losses](bug-unseen-fast-clock-ranks-two-orders.md) | open, no fix is possible |  |
| [After a reboot beside a dead host, a returned majority does not resume](bug-reboot-beside-a-dead-host-waits.md) | open | A6 |
| [An empty group whose founding was lost needs `accept-damage` beside a new host](bug-a-lost-founding-stops-beside-a-new-host.md) | open |  |
| [An honest outcome that arrives behind its final hash confirms nothing](bug-an-outcome-behind-its-final-hash-confirms-nothing.md) | no fix is possible | a tester |
| [At full size, the bursts over TLS break promises about time](bug-bursts-over-tls-break-promises-about-time.md) | open | B5 |
| [Backups from before a cell grew can bring a group's old log back](bug-backups-of-a-smaller-cell-revive-a-group.md) | open, no fix is possible | R4 |
| [Turns from the seconds after a side's loss was accepted are given up unasked](bug-a-sides-last-seconds-are-given-up.md) | fixed if the clocks agree, and otherwise no fix is possible | a tester |
| [Turns were called lost for 10 s after a disk that had them had returned](bug-a-returned-segment-was-called-lost.md) | fixed in part | the simulator |
| [Two machines that booted on empty volumes leave a group stopped after the true ones are back](bug-boot-on-empty-volumes-leaves-a-needless-stop.md) | open, no fix is possible | F11 |
| [Two volumes that come back together after a long absence need `accept-archive`](bug-two-volumes-that-were-replaced-need-an-order.md) | open | a tester |
| [A UDP client kept an edge that no longer heard it](bug-one-way-udp-keeps-its-edge.md) | fixed | D5 |
| [A `spec` that was given as a list lost its seed](bug-a-spec-given-as-a-list-lost-its-seed.md) | fixed | a tester |
| [A broken archive folder kept its host from starting](bug-a-broken-folder-kept-a-host-from-starting.md) | fixed | S13 |
| [A burst of lies about the past was not flagged within 40 turns](bug-a-burst-of-lies-was-flagged-late.md) | fixed | M13 |
| [A busy edge held a crowd's turns for 110 ms longer than it may](bug-busy-edge-holds-a-crowds-turns.md) | fixed | B3 |
| [A caller with no key took gigabytes of a host's memory](bug-caller-with-no-key-took-gigabytes.md) | fixed | X9 |
| [A cell admitted more than it could fail over within 2 s](bug-cell-admits-more-than-it-can-fail-over.md) | fixed | L4 |
| [A cell that had grown looked dead from outside, and could be retired alive](bug-a-grown-cell-looked-dead.md) | fixed | L6 |
| [A cell that is founded again in other directories makes the first cell's disks seem old](bug-another-founding-makes-a-disk-seem-old.md) | fixed | bug-a-backup-in-a-new-directory-had-no-marker.md |
| [A cell that was founded again denied a match for a moment](bug-a-refounded-cell-denied-a-match-for-a-moment.md) | fixed | a tester |
| [A cheat could win in the turns after `Ending`](bug-the-turns-after-ending-decided-a-game.md) | fixed | a tester |
| [A client got the last turn, and was never told that its snapshot was withdrawn](bug-the-last-turn-overtook-a-withdrawal.md) | fixed | a tester |
| [A client that came back heard of its snapshot's withdrawal only after the turns that it had missed](bug-a-returning-client-heard-late-of-a-withdrawal.md) | fixed |  |
| [A client that could never join did not say why](bug-last-error-stays-empty.md) | fixed | C7 |
| [A client that sends no `Loaded` kept a forged world after the forgers were removed](bug-an-older-client-keeps-a-withdrawn-snapshot.md) | fixed | K2 |
| [A client was told that turns were lost, though a replica that nobody had asked had them](bug-turns-were-called-lost-though-a-new-replica-had-them.md) | fixed |  |
| [A copied log could take a replica into a later era with no survey](bug-a-copied-log-led-into-a-later-era.md) | fixed |  |
| [A copy of the bucket passed for the archive](bug-a-copied-bucket-passed-for-the-archive.md) | fixed |  |
| [A create that a host's death interrupted got 503s for as long as that host was down](bug-an-interrupted-create-waited-for-the-archive.md) | fixed | a tester |
| [A crowd with no standbys multiplied its own handshakes](bug-cold-crowd-multiplies-its-handshakes.md) | fixed | B2 |
| [A damaged segment of an abandoned era was never deleted](bug-a-damaged-segment-of-an-abandoned-era-stays.md) | fixed | seed 77100224 |
| [A dead host was never replaced if the first spare turned out to be slow](bug-slow-spare-was-never-exchanged.md) | fixed | K3, T4 |
| [A delayed spectator's turn waited for its page](bug-a-delayed-spectators-turn-waited-for-its-page.md) | fixed |  |
| [A deleted lock file let a second process into a data directory](bug-a-deleted-lock-file-let-two-processes-in.md) | fixed | a tester |
| [A displaced connection could give up its seat at the next leader](bug-a-displaced-connection-came-back-at-the-next-leader.md) | fixed | a tester |
| [A divergence was flagged late while a read of its leader hung](bug-a-hung-read-made-a-flag-late.md) | fixed | a tester |
| [A divergence was flagged late while its leader was out of descriptors](bug-a-scan-that-waits-makes-a-flag-late.md) | fixed |  |
| [A download that its caller had abandoned was still read to its end](bug-abandoned-downloads-were-still-checked.md) | fixed | X7 |
| [A dropped seat was `Joined` before its game had loaded](bug-a-dropped-seat-joined-before-it-had-loaded.md) | fixed | a tester |
| [A failed write to a client lost the client's last words](bug-a-failed-write-lost-a-clients-last-words.md) | fixed | a tester |
| [A failover let a dropped seat in ahead of its rival's answer](bug-a-failover-let-a-quitter-back-early.md) | fixed | a tester |
| [A failover took over 2 s if several edges had died earlier](bug-many-dead-edges-make-a-failover-late.md) | fixed | the simulator |
| [A few colluding matches took all of a host's room for uploads](bug-colluders-took-all-room-for-uploads.md) | fixed | M8 |
| [A flood of headers from the read-only key slowed another key's upload](bug-a-flood-of-headers-slowed-an-upload.md) | fixed | G3 |
| [A gateway could take a dead host's id](bug-a-gateway-took-a-dead-hosts-id.md) | fixed | a tester |
| [A gateway with a removed host's id made the cell wait for that host again](bug-a-gateway-brought-a-removed-host-back.md) | fixed | a tester |
| [A gateway without `etcd` gave a 404 for live matches](bug-a-gateway-denied-live-matches.md) | fixed | L12 |
| [A group went back to a host that an edge could not hear](bug-a-group-goes-back-to-a-host-that-an-edge-cannot-hear.md) | fixed | N5 |
| [A group whose last copy was a learner's stood still after `accept-damage`](bug-learner-with-the-last-copy-stood-still.md) | fixed |  |
| [A group with two intact disks waited for an unrelated dead host](bug-group-waited-for-an-unrelated-dead-host.md) | fixed | R8 |
| [A host on a full disk could forget that its folder may be a backup](bug-a-full-disk-forgot-that-it-may-be-a-backup.md) | fixed | a tester |
| [A host that could write its log but no segment was never replaced, and grew without limit](bug-a-host-without-segments-grew-for-ever.md) | fixed | S14 |
| [A host that remembered an abandoned era unseated every later leader](bug-an-abandoned-era-unseated-every-leader.md) | fixed | bug-a-returning-host-reuses-an-era.md |
| [A host that returned after its loss was accepted could commit a second log in one era](bug-a-returning-host-reuses-an-era.md) | fixed | two seeds |
| [A host that returned kept a segment of the lost history, under a number in use](bug-a-segment-of-the-lost-history-was-kept.md) | fixed | a tester |
| [A host that was moved to another address was never dialed again](bug-a-moved-host-was-never-dialed.md) | fixed | N7 |
| [A host was taken to have the last copies from its own loss](bug-a-host-was-blamed-for-its-own-loss.md) | fixed |  |
| [A host whose data disk hung could not be stopped](bug-a-hung-disk-kept-a-host-from-exiting.md) | fixed | S3 |
| [A host whose list of members was short denied archived matches](bug-a-short-list-of-members-denied-archived-matches.md) | fixed | a tester |
| [A hung watch of etcd hid a new cell for 25 minutes](bug-a-hung-watch-hid-a-new-cell.md) | fixed | U3 |
| [A joiner was told that turns were lost, while a host that had got them since was down](bug-an-old-answer-let-a-segment-pass-for-gone.md) | fixed | by reading |
| [A joiner who needed a lost segment was never told why it got no turns](bug-joiner-is-not-told-of-a-lost-segment.md) | fixed |  |
| [A key that hung up on its requests closed the links between hosts](bug-cancelled-calls-closed-the-links-between-hosts.md) | fixed | V4 |
| [A lagging replica gave up the only entries that could make a lost segment](bug-lagging-replica-gives-up-a-segments-last-entries.md) | fixed |  |
| [A lagging replica held its group up for ever, over a segment that it would never have](bug-lagging-replica-held-its-group-up.md) | fixed | T1 |
| [A late copy of `give-up` or `accept-loss` could undo a later order](bug-late-order-undid-a-later-one.md) | fixed | A2 |
| [A late copy of an operator's command could drain a node that had restarted](bug-a-late-drain-hit-the-next-process.md) | fixed | A2 |
| [A late order could reopen a cell, or accept a loss that came after it](bug-a-late-order-reopened-a-cell.md) | fixed | A2 |
| [A late report that came with the final hash was never compared](bug-a-late-report-at-the-end-was-never-compared.md) | fixed | a tester |
| [A leader that no edge could reach kept its matches](bug-unreachable-leader-kept-its-matches.md) | fixed | K4, A4 |
| [A leader whose segments hung, or could not be read, kept its matches](bug-a-hung-segment-write-stopped-matches.md) | fixed | S9 |
| [A learner whose rival log was accepted stayed for ever](bug-a-learner-with-a-rival-log-stays.md) | fixed | seed 88100419 |
| [A live match whose group had no trace on any disk got a 404](bug-match-with-no-trace-is-denied.md) | fixed |  |
| [A log that took over 8 s to copy was never copied](bug-slow-log-was-never-copied.md) | fixed | R7 |
| [A loser ended an undecided match by filling it](bug-a-loser-filled-a-match.md) | fixed | M7 |
| [A loser kept a decided match of three open for ever](bug-a-loser-held-a-match-open.md) | fixed | K10 |
| [A loser who had quit came back after the winner had left, and won](bug-a-quitter-came-back-and-won.md) | fixed | M1 |
| [A loss that had been withdrawn let a stale log prevail](bug-a-withdrawn-loss-let-a-stale-log-prevail.md) | fixed | a tester |
| [A lost segment was awaited for ever from a host that had left its group](bug-lost-segment-was-awaited-from-a-former-holder.md) | fixed |  |
| [A lost segment was reported after its last match had been released](bug-a-lost-segment-was-sought-after-its-match.md) | fixed | seed 90026355 of `--damage` |
| [A match that went on from a replay inherited its divergences](bug-a-resumed-match-inherited-its-flags.md) | fixed | a tester |
| [A match was abandoned within 30 s of a change of leader](bug-abandoned-soon-after-a-failover.md) | fixed | a tester |
| [A match was given up just as its replay had finished loading](bug-a-match-was-given-up-as-its-replay-finished-loading.md) | fixed | a tester |
| [A match whose three disks were gone got a 503 for ever, whatever was accepted](bug-a-match-with-no-disk-left-got-503-for-ever.md) | fixed | a tester |
| [A move of the archive turned one damaged copy into a lost replay](bug-a-move-copied-damage-unnoticed.md) | fixed | a tester |
| [A move to another zone was begun over and over, or never again](bug-a-move-to-another-zone-never-ended.md) | fixed |  |
| [A name that DNS did not answer for stopped the archive of healthy hosts](bug-dead-names-stopped-the-archive.md) | fixed | L11 |
| [A new cell that was first to find etcd again took itself for the only cell](bug-a-new-cell-read-etcd-too-early.md) | fixed | a tester |
| [A new host was taken to have the last copies from a loss before it joined](bug-a-new-host-was-blamed-for-an-earlier-loss.md) | fixed | a tester |
| [A node sent the servers' own key to any address that it was given](bug-servers-key-sent-to-any-address.md) | fixed | X3 |
| [A node that booted with its clock in 1970 never joined](bug-a-node-in-1970-never-joined.md) | fixed | G7 |
| [A node that started with a wrong clock kept it for life](bug-a-wrong-clock-was-kept-for-life.md) | fixed | D3 |
| [A pause for a disconnection ended before the returning game had loaded](bug-a-pause-ended-before-its-seat-had-loaded.md) | fixed | a tester |
| [A paused match did not end when every seat left](bug-a-paused-match-outlasted-its-players.md) | fixed | M11 |
| [A player's one claim to its seat was spent on a stalled path](bug-a-claim-was-spent-on-a-stalled-path.md) | fixed | N8 |
| [A port that had had callers waiting for 5 s let nobody in](bug-busy-port-locked-everybody-out.md) | fixed | D1, B1 |
| [A promotion that was not known to be committed hid a lost majority](bug-a-pending-promotion-hid-a-lost-majority.md) | fixed | seed 90078758 of `--mix plain,losses,forget` |
| [A quitter did not forfeit if its opponent had already sent `Finish`](bug-a-quitter-escaped-its-forfeit.md) | fixed | M10 |
| [A quitter got back in if its rival's answer met a frozen edge of another cell](bug-a-frozen-edge-of-another-cell-let-a-quitter-back.md) | fixed | a tester |
| [A quitter got back in if its rival's edge failed just after the drop](bug-a-failed-edge-let-a-quitter-back.md) | fixed | a tester |
| [A read error at the end of the log was taken for a torn write](bug-unreadable-end-was-taken-for-a-torn-write.md) | fixed | S2 |
| [A reader that had fallen behind got no page from a slow bucket](bug-a-slow-bucket-gave-no-page-of-the-feed.md) | fixed | a tester |
| [A refusal closed its connection without saying so](bug-a-refusal-closed-its-connection-unannounced.md) | fixed |  |
| [A refused request for passes held other cells' room](bug-a-refused-request-held-room.md) | fixed | L18 |
| [A reissue that was sent again was refused by its own first copy](bug-a-retried-reissue-was-refused.md) | fixed | a tester |
| [A replacement went ahead without the pieces of a segment that it was sent](bug-a-learner-threw-pieces-away.md) | fixed | K8 |
| [A replay that needed over 30 s to come from the bucket could never be downloaded](bug-a-slow-bucket-gave-no-replay.md) | fixed | S15 |
| [A replay was called lost while the host that had it was down](bug-replay-was-called-lost-while-its-holder-was-down.md) | fixed |  |
| [A request beyond its key's share was cut off after 20 s, and a stalled download never was](bug-two-limits-on-connections-were-not-as-documented.md) | fixed | a tester |
| [A request to resume was lost in a failover](bug-a-request-to-resume-was-lost-in-a-failover.md) | fixed | a tester |
| [A restart's rejection named the same address twice](bug-a-rejection-named-one-address-twice.md) | fixed | a tester |
| [A restarted replica waited for a dead host to bring a segment that was given up](bug-a-restart-waited-for-a-segment-that-was-given-up.md) | fixed | a tester |
| [A retired API key kept its connections, and strangers could then shut the API](bug-a-retired-key-kept-its-connections.md) | fixed | G4 |
| [A retried create missed its match once the group was disbanded](bug-a-retry-missed-its-match-in-a-disbanded-group.md) | fixed |  |
| [A revoked pass got its substitute flagged as a liar](bug-a-revoked-pass-framed-its-substitute.md) | fixed | K6, M9 |
| [A run on empty volumes left a group stopped after the true ones were back](bug-run-on-empty-volumes-leaves-a-needless-stop.md) | fixed | F11 |
| [A running replica of a rival side stayed for ever, with no leader](bug-a-dismissed-rival-stayed-for-ever.md) | fixed | seed 980010777 |
| [A scrub that hung passed `health` for ever](bug-a-hung-scrub-passed-health.md) | fixed | S9 |
| [A seat could send no input in a match that went on from a thief's](bug-a-thiefs-numbers-outlived-its-match.md) | fixed | a tester |
| [A seat that an official had removed forfeited the match that went on from the replay](bug-a-removed-seat-forfeited-a-resumed-match.md) | fixed | a tester |
| [A seat that had left was heard about later turns, by its guesses](bug-a-seat-that-left-was-heard-by-its-guesses.md) | fixed | a tester |
| [A seat that had quit forfeited nothing in the match that went on from the replay](bug-a-quitter-of-a-recorded-log-forfeited-nothing.md) | fixed | a tester |
| [A seat that was removed in the last pause had its seat back in the match that went on](bug-a-seat-removed-in-the-last-pause-came-back.md) | fixed | a tester |
| [A seat whose vouch was revoked after a withdrawal was never told of it](bug-a-revoked-backer-was-not-told-of-a-withdrawal.md) | fixed | a tester |
| [A segment of the lost history passed for mended](bug-a-segment-of-the-lost-history-passed-for-mended.md) | fixed | a tester |
| [A segment that vanished under a running host was never noticed](bug-a-vanished-segment-was-never-noticed.md) | fixed | S7, R9 |
| [A side that had played since the last order was replaced, if it had taken no checkpoint](bug-a-side-that-played-between-checkpoints-was-replaced.md) | fixed | a tester |
| [A silent bucket held up a replay that its replicas had](bug-a-silent-bucket-held-up-a-replay.md) | fixed | a tester |
| [A slow but steady download was cut off as stalled](bug-a-slow-download-was-cut-off-as-stalled.md) | fixed | a tester |
| [A slow link between servers carried turns, but could never be made again](bug-a-slow-link-was-never-made-again.md) | fixed | D7 |
| [A survivor waited for ever for a segment from a host that it had removed](bug-a-survivor-waited-for-a-segment-from-a-host-it-had-removed.md) | fixed | seed 980023543 |
| [A thief kept a seat after every key was retired and the seat was reissued](bug-a-forged-ticket-outlasted-its-key.md) | fixed | G1 |
| [A very late retry could create an archived match again](bug-a-late-retry-created-a-match-again.md) | fixed | a tester |
| [A visible page never freed a match that it had closed](bug-page-keeps-closed-matches.md) | fixed | C8 |
| [A withdrawn `accept-loss` was acted on again](bug-withdrawn-loss-was-acted-on.md) | fixed | R2 |
| [A witness ignored the late frames that showed a backup to be old](bug-two-backups-beside-a-returning-witness.md) | fixed | seed 970022095 |
| [A write-ahead log that was deleted under a running host was never noticed](bug-a-vanished-log-was-never-noticed.md) | fixed | a tester |
| [After 1,024 removed nodes, no node could join a cell again](bug-removed-nodes-filled-the-cell.md) | fixed | L17 |
| [After a failover, an outcome overtook its seat's inputs](bug-an-outcome-overtook-inputs-after-a-failover.md) | fixed | a tester |
| [After a move into one folder, nobody missed that folder](bug-the-only-folder-of-a-move-was-not-missed.md) | fixed | a tester |
| [After a zone had been away, groups kept two replicas in one zone for good](bug-replicas-stayed-in-one-zone.md) | fixed | a tester |
| [After an accepted loss, some clients that had seen the lost turns reported no fork](bug-some-clients-reported-no-fork.md) | fixed | C11 |
| [After an order on a fast clock, the earlier of two accepted losses could prevail](bug-fast-clock-lets-an-earlier-order-prevail.md) | fixed | F6 |
| [After hosts had been replaced, one crash stranded every client of a live match](bug-replaced-hosts-stranded-clients.md) | fixed | C3 |
| [After one host died, the archive's repair filled the other disks and stopped live matches](bug-repair-filled-the-disks.md) | fixed | S4 |
| [After the cell's time had been behind, the feed waited a day for batches that had expired](bug-the-feed-waited-for-what-had-expired.md) | fixed |  |
| [After thousands of restarts, the feed refused its own cursor](bug-the-feed-refuses-a-long-cursor.md) | fixed | a tester |
| [An API that had fallen behind a crowd never recovered](bug-api-stayed-behind-a-crowd.md) | fixed | L2 |
| [An archived file that could not be opened counted as a good copy for ever](bug-an-unopenable-file-counted-as-a-copy.md) | fixed | S6 |
| [An archived file with another match's contents was served as this match's](bug-another-matchs-file-was-served.md) | fixed | S12 |
| [An edge behind an unsteady link kept its clients](bug-slow-edge-keeps-its-clients.md) | fixed | K11 |
| [An edge served turns that were given up to a client that joined later](bug-an-edge-served-turns-that-were-given-up.md) | fixed | a tester |
| [An edge that was cut off from the leader served a withdrawn forgery, and fed a revoked pass](bug-a-cut-off-edge-served-what-was-revoked.md) | fixed | K5, A7 |
| [An edge thread that was short of time stayed just full, and its turns were late](bug-a-full-thread-left-no-time-to-spare.md) | fixed |  |
| [An heir with folders never copied what it had inherited](bug-an-heir-never-copied-what-it-inherited.md) | fixed | a tester |
| [An idempotency key could expire before its hour was over](bug-a-key-expired-early.md) | fixed | a tester |
| [An order about a retired cell's match got a 404](bug-orders-denied-a-retired-cells-match.md) | fixed | a tester |
| [An order that had been answered ran again, and undid a later one](bug-an-answered-order-ran-again.md) | fixed | K1, A2, L3 |
| [An order that had been carried out got a 409 because of its own retry](bug-an-order-was-refused-for-its-own-retry.md) | fixed | N6 |
| [An unmounted folder passed for the archive once another host's loss was out of sight](bug-an-unmounted-folder-outwaits-a-loss.md) | fixed | S10 |
| [Another cluster's folder passed for the archive](bug-another-clusters-folder-passed-for-the-archive.md) | fixed | a tester |
| [Any folder with a mark passed for the one that its host had](bug-any-marked-folder-passed-for-the-archive.md) | fixed | a tester |
| [Any stall of half a second threw a snapshot's download away](bug-a-stall-threw-a-download-away.md) | fixed | C2 |
| [Backups that were restored into new directories forked a match](bug-a-backup-in-a-new-directory-had-no-marker.md) | fixed | a tester |
| [Behind a NAT that does not reflect, a host's edge could not reach its own host](bug-an-edge-could-not-reach-its-own-host.md) | fixed | D6 |
| [Beside a silent bucket, requests took 30 s and 60 s](bug-a-silent-bucket-held-requests-too-long.md) | fixed |  |
| [Callers of the API kept trying the same dead hosts](bug-callers-went-back-and-forth-between-dead-hosts.md) | fixed | `seven`, seed 601 |
| [Damage to hash reports alone cost a replay, and ended late flags](bug-lost-reports-cost-a-replay.md) | fixed | K7 |
| [Disks that filled during an outage of the archive never freed themselves](bug-full-disks-could-not-free-themselves.md) | fixed | S5 |
| [Downloads took the room that a host keeps for its matches](bug-downloads-took-the-reserve.md) | fixed | S4 |
| [Each edge that was cut off from a leader held a client for another 1.2 s](bug-each-cut-off-edge-holds-a-client-afresh.md) | fixed | N4 |
| [Each run of the tests left 350 restart markers in memory](bug-tests-left-restart-markers.md) | fixed | T8 |
| [Eight reboots of two hosts stopped a waiting group whose disks were whole](bug-eight-reboots-stop-a-waiting-group.md) | fixed |  |
| [Era 256 used the segment numbers of era 0 again](bug-era-256-reused-segment-numbers.md) | fixed | the known limits |
| [Five addresses could displace every distant caller of the API](bug-five-addresses-displaced-every-caller.md) | fixed | G5 |
| [Former hosts on backups brought a group's old log back](bug-former-hosts-revived-an-old-log.md) | fixed | R4 |
| [Four connections with no key held `/readyz` up for 20 s](bug-flood-of-probes-held-readyz-up.md) | fixed | X10 |
| [Full edges paid again and again for standbys that they refused](bug-full-edges-paid-for-standbys-that-they-refused.md) | fixed | the bursts |
| [Giving a host up let a shorter retention delete replays](bug-give-up-shortened-the-retention.md) | fixed | a tester |
| [Hash reports were dropped in silence, so a divergence was never flagged](bug-bursts-of-reports-were-dropped.md) | fixed | K9, A3 |
| [Honest matches were `unconfirmed` if an outcome came after `Ending`](bug-late-outcomes-confirmed-nothing.md) | fixed | a tester |
| [Hostile matches could delay an honest match's flag](bug-hostile-matches-delayed-an-honest-flag.md) | fixed | by reading |
| [Hosts that each took the other for superseded never heard each other again](bug-two-superseded-hosts-never-heard-each-other.md) | fixed |  |
| [Hosts that were out of descriptors declared intact turns lost](bug-a-shortage-of-descriptors-passed-for-lost-turns.md) | fixed |  |
| [In a match that went on from a replay, a substitute inherited `Ready`](bug-a-substitute-inherited-ready.md) | fixed | a tester |
| [Matches were archived under the mount point of a volume that had just gone](bug-matches-were-archived-under-a-mount-point.md) | fixed | a tester |
| [No follower was asked when a path stalled before a feed's first live turn](bug-a-stall-before-a-feeds-first-live-turn.md) | fixed |  |
| [No match was created while one host of three was dead and another was slow](bug-no-match-was-created-beside-a-dead-and-a-slow-host.md) | fixed |  |
| [Nobody was paged when every host was dead](bug-no-page-when-every-host-was-dead.md) | fixed |  |
| [Nothing recorded which archive a cell used, so one slip lost replays and results](bug-nothing-recorded-the-archive.md) | fixed | S10, L10 |
| [On a busy cell, spectators waited a minute for their matchmaker's search](bug-spectators-waited-a-minute-for-a-search.md) | fixed |  |
| [On a busy machine, one key's crowd held up every other call to the API](bug-a-crowd-delayed-another-key.md) | fixed | N3 |
| [On a path with a small MTU, a client never joined and never tried TLS](bug-small-mtu-never-leads-to-tls.md) | fixed | D4 |
| [On a shared core, overdue spectators and handshakes starved](bug-overdue-work-starves-on-a-shared-core.md) | fixed | B4 |
| [On a slow link, a browser or TLS client never joined a match that had a snapshot](bug-slow-links-never-joined.md) | fixed | C1 |
| [Once two disks had forgotten together, no order brought 404s back](bug-doubt-about-unknown-groups-never-ended.md) | fixed |  |
| [One 404 from the bucket made the feed's cursor skip results for good](bug-the-feed-skipped-a-missing-batch.md) | fixed | S8 |
| [One address could keep a distant server off the peer port](bug-one-address-shut-the-peer-port.md) | fixed | G8 |
| [One backup stopped a group whose third voter had never been heard](bug-a-host-that-was-never-heard-counted-as-a-wiped-one.md) | fixed |  |
| [One cheat of three made both honest games `OutOfSync`](bug-a-second-hash-cost-the-honest-their-majority.md) | fixed | a tester |
| [One flipped bit on one disk ruined every archived copy of a replay](bug-a-flipped-bit-ruined-every-archived-copy.md) | fixed | S1 |
| [One host whose API could not be reached stopped every keyed create](bug-an-unreachable-api-stopped-creates.md) | fixed | A5 |
| [One host's hung disk stopped the results feed and all archiving in its cell](bug-a-hung-disk-stopped-the-archive.md) | fixed | S3, L1 |
| [One hung temporary file kept all of a host's matches out of the archive](bug-a-hung-temporary-file-stopped-archiving.md) | fixed | S9 |
| [One key could use up the bookmarks that another needed to read the feed](bug-one-key-uses-up-the-bookmarks.md) | fixed | a tester |
| [One key, used at many nodes, filled a host's queue of calls](bug-one-key-filled-a-host-through-many-nodes.md) | fixed | U9 |
| [One large snapshot kept all other matches' joiners out of an edge thread](bug-one-snapshot-kept-other-joiners-out.md) | fixed | M5, X6 |
| [One machine's fault left a damaged batch of the feed that nothing could repair](bug-a-lone-torn-batch-held-up-the-feed.md) | fixed | N1 |
| [One of two sides gave way to an order that did not cover its turns](bug-a-side-gave-way-to-an-order-that-did-not-cover-it.md) | fixed | a tester |
| [One of two sides played on while an operator was asked to choose](bug-one-side-played-on-while-the-operator-chose.md) | fixed | a tester |
| [One old disk beside one damaged record lost a committed entry](bug-damaged-record-beside-a-backup-lost-a-turn.md) | fixed | T3 |
| [One pass got a new allowance with each `Hello`, and threw other matches' players out](bug-each-hello-brought-a-new-allowance.md) | fixed | M2 |
| [One player's `Finish` broke an official's pause](bug-a-finish-broke-an-officials-pause.md) | fixed | M3 |
| [One seat kept every snapshot from every late joiner](bug-one-seat-kept-every-snapshot-out.md) | fixed | M4 |
| [One seat of three could make the others give up a true snapshot, by lying twice](bug-a-second-lie-took-the-majority-away.md) | fixed | a tester |
| [One spectator made an edge refuse all other spectators and standbys](bug-displaced-connections-had-others-refused.md) | fixed | X5 |
| [One spectator throttled every UDP player of an edge thread](bug-displaced-connections-throttled-an-edge.md) | fixed | X4 |
| [One spectator's pass kept other matches' spectators from catching up](bug-pages-were-fetched-for-clients-that-had-gone.md) | fixed | G6, U7 |
| [One uploaded replay filled the disks, and stalled its cell](bug-a-replay-filled-the-disks.md) | fixed | X8 |
| [One write to etcd could join a cell, or stop it](bug-etcd-could-take-over-a-cell.md) | fixed | X2 |
| [Over TLS, a slow edge was taken for a dead one](bug-a-slow-edge-was-taken-for-a-dead-one.md) | fixed | the bursts |
| [Over WebSocket, the C library failed in an `atexit` handler](bug-websocket-fails-at-exit.md) | fixed | C6 |
| [Retiring a cell by the runbook lost replays and results](bug-retiring-a-cell-lost-its-results.md) | fixed | L5, S17 |
| [Retiring a cell gave up a group of which no disk had a trace](bug-retiring-a-cell-gave-up-an-untraced-group.md) | fixed | a tester |
| [Retiring stolen keys did not put the thief out](bug-retired-keys-kept-the-thief-in.md) | fixed | X1 |
| [Rotating the datagram key by the runbook locked games out of UDP](bug-rotation-locked-games-out-of-udp.md) | fixed | L13 |
| [Six tests on real processes had races of their own](bug-six-tests-had-races.md) | fixed | T7 |
| [The SDKs sent a pause vote again that was granted while they were away](bug-a-granted-pause-vote-was-sent-again.md) | fixed | a tester |
| [The TypeScript SDK sent `Loaded` apart from its `Hello`, and could keep a forged world](bug-typescript-sent-loaded-apart-from-hello.md) | fixed | a tester |
| [The TypeScript SDK shared its own objects with the game](bug-typescript-shares-its-objects.md) | fixed | C5 |
| [The TypeScript SDK took an outcome that it could never send](bug-typescript-took-an-outcome-too-late.md) | fixed | C10 |
| [The TypeScript SDK uploaded blocks that the reference LZ4 library refuses](bug-typescript-uploaded-invalid-lz4.md) | fixed | C9 |
| [The archive could not tell a wiped host from a new one](bug-a-wiped-host-passes-for-a-new-one.md) | fixed | S10, S18 |
| [The check of the promises misjudged exits on a failing disk](bug-the-check-misjudged-exits-on-a-failing-disk.md) | fixed |  |
| [The earlier of two orders prevailed if the later side needed no new era](bug-an-order-that-began-no-era-gave-way.md) | fixed | a tester |
| [The example referee stalled for good on a replay that was gone](bug-the-example-referee-stalled-on-a-missing-replay.md) | fixed | a tester |
| [The feed said "caught up" beside one host on an old disk and one that was down](bug-the-feed-ended-beside-an-old-disk.md) | fixed | a tester |
| [The feed said that it had caught up while the holders of its newest results were down](bug-the-feed-said-caught-up-too-soon.md) | fixed | S18 |
| [The last file of a segment's number may be of the lost history](bug-the-last-file-of-a-number-may-be-of-the-lost-history.md) | fixed | a tester |
| [The league's tests failed when the machine stalled](bug-league-tests-failed-on-a-busy-machine.md) | fixed | T6 |
| [The loss of a batch that the bucket still listed could not be accepted](bug-a-listed-batch-could-not-be-given-up.md) | fixed | S8 |
| [The loss of a spare let a stale log prevail](bug-the-loss-of-a-spare-let-a-stale-log-prevail.md) | fixed | bug-an-order-that-began-no-era-gave-way.md |
| [The loss of a spare let the earlier side prevail](bug-the-loss-of-a-spare-let-the-earlier-side-prevail.md) | fixed | a tester |
| [The read-only key could hold a node's whole API up](bug-a-kept-connection-held-the-api-up.md) | fixed | G3 |
| [The read-only key stalled every match of a cell](bug-listings-stalled-every-match.md) | fixed | X7 |
| [The server's own stall made a punctual player a no-show](bug-a-stall-made-a-no-show.md) | fixed | M6 |
| [The simulator did not end a match again whose end had been given up](bug-a-match-whose-end-was-given-up-keeps-a-lost-segment.md) | fixed |  |
| [The simulator gave a revoked client less time than the protocol does](bug-simulator-hurried-a-revoked-client.md) | fixed | T5 |
| [Two `admin init` at once wedged a new cell](bug-two-inits-wedged-a-new-cell.md) | fixed | L16 |
| [Two accepted losses could begin the same era](bug-two-losses-began-one-era.md) | fixed | T2 |
| [Two backups forked a match after a reboot, though the third host had heard both later](bug-backups-passed-after-a-reboot.md) | fixed | R5 |
| [Two cells could use the same node ids, and their edges then could not serve each other](bug-cells-with-the-same-ids.md) | fixed | L15 |
| [Two cheats of eight had a forgery served, and those who loaded it were not told](bug-a-minority-had-a-forgery-served.md) | fixed | K2 |
| [Two processes shared one incarnation through the restart marker](bug-two-processes-shared-a-marker.md) | fixed | R3 |
| [Two reissues at once both gave a valid pass](bug-two-reissues-both-gave-a-pass.md) | fixed | M12 |
| [Two volumes that were away for seconds needed `accept-archive`](bug-two-volumes-that-came-back-needed-an-order.md) | fixed | a tester |
| [Two wiped or restored disks beside a lagging third forked every match](bug-two-forgetful-disks-forked-a-match.md) | fixed | R1, A1 |
| [TypeScript's `adjudicate` made an honest winner forfeit](bug-the-typescript-referee-kept-the-games-buffer.md) | fixed | a tester |
| [Uploads whose callers hung up took 4 GiB, and stopped the feed for every key](bug-abandoned-uploads-took-every-thread.md) | fixed | G2 |
| [What an operator copied into a running host's folder kept one copy while `health` passed](bug-what-was-copied-in-by-hand-kept-one-copy.md) | fixed | a tester |
| [While DNS was down, no link between servers could be made again](bug-no-link-was-made-while-dns-was-down.md) | fixed | D2 |
| [With a bucket, the feed stopped answering after some hundreds of restarts](bug-many-streams-stopped-the-feed.md) | fixed | S16 |
| [`Finish` overtook its own seat's inputs](bug-finish-overtook-inputs.md) | fixed | K13 |
| [`accept-damage` for a segment was forgotten at a restart](bug-accepted-loss-of-a-segment-is-forgotten.md) | fixed |  |
| [`admin remove` took a host that groups counted on](bug-remove-took-a-host-that-groups-counted-on.md) | fixed | R6 |
| [`admin remove` took away the hosts that had the archive's last copies](bug-remove-took-the-last-copies.md) | fixed | S11, L7 |
| [`admin remove` took the host that had the last copy of a live match](bug-remove-took-the-last-log-of-a-group.md) | fixed | a tester |
| [`close-cell` succeeded beside a live match, just after a restart](bug-a-cell-closed-beside-a-match-not-yet-applied.md) | fixed | a tester |
| [`drain` counted on hosts that could save no turn](bug-drain-counted-on-hosts-that-could-save-nothing.md) | fixed | a tester |
| [`drain` was allowed when it stopped or ended matches](bug-a-drain-stopped-matches.md) | fixed | L8 |
| [`end` got a 400 while its match was loading, and a 200 a second later](bug-an-early-end-was-called-a-bad-request.md) | fixed | a tester |
| [`health` did not say that the feed waited for a host that had been given up](bug-health-hid-that-the-feed-waited-for-a-given-up-host.md) | fixed | a tester |
| [`health` passed for a host that could not read its new keys](bug-health-passed-with-unread-keys.md) | fixed | K12 |
| [`health` passed though only one host could reach the bucket](bug-health-passed-when-one-host-reached-the-bucket.md) | fixed | a tester |
| [`health` passed when one more host, or one machine, could not go](bug-health-passed-when-no-host-could-go.md) | fixed | L9 |
| [`leave` never finished for a seat that had already left](bug-leave-never-finishes.md) | fixed | C4 |
| [`pause?limit_s=2` got a 200, and paused the match for an hour](bug-a-query-was-ignored.md) | fixed | K13 |
| [`remove` of a long-lost host accepted the loss of the only folder of a move](bug-an-old-order-covered-the-only-folder-of-a-move.md) | fixed | a tester |
| [`retire-cell` trusted an heir that had changed](bug-retire-cell-trusted-an-heir-that-had-changed.md) | fixed | a tester |
| [`retire` could keep the leaked key and drop the new one](bug-retire-kept-the-leaked-key.md) | fixed | L14 |
