# The journal

The journal records why Ironfield is built as it is. Each entry covers one decision: the problem, the options
with their measurements, the choice, and the wrong guesses on the way.

An entry describes the code as it was when the entry was written, and is not rewritten afterwards. For how
things work today, read [docs/architecture.md](../docs/internals/architecture.md). Older entries use
[older words](#older-words), and cite the [promises](../docs/guarantees.md) by number alone.

[bugs/](bugs) has a file for each bug: how it showed, its cause, its fix and its test. [fixes.md](fixes.md) lists each release's fixes, and [changes.md](changes.md) lists what changed
before the first release.

## Start here

1. [groups](groups.md): why a hundred rooms share one Raft group.
2. [write-ahead-log](write-ahead-log.md): why a host has one log, and notices what it loses.
3. [failure-detection](failure-detection.md): how a dead leader is noticed in 100 ms.
4. [recorded-membership](recorded-membership.md): why no start trusts its disk.
5. [cells](cells.md): how a cluster grows without any turn waiting for etcd.
6. [edge](edge.md): why a client is a cursor, and has no queue.
7. [transports](transports.md): why the UDP transport is our own.
8. [standby](standby.md): how a player hides its edge's death.
9. [snapshots](snapshots.md): how a server that runs no game can serve its state.
10. [archive](archive.md): when a match may leave its replicas.
11. [formats](formats.md): how a cluster is upgraded while it plays.
12. [simulator](simulator.md): how all of that is tested.

## Replication and failover

| Entry | The decision |
|---|---|
| [groups](groups.md) | Groups are founded on demand, and a match's id names its group. |
| [batching](batching.md) | How many rooms share a group, and how long the log waits before a sync. |
| [failover](failover.md) | Elections use our own timers and a fixed order of succession. |
| [failure-detection](failure-detection.md) | Hosts exchange heartbeats, so a dead leader is noticed in 100 ms. |
| [slowness](slowness.md) | Timeouts follow measured delays, so that slowness causes no election loop. |
| [shunning](shunning.md) | Threads time their own beats, and the hosts do without a node that is much later than its peers. |
| [crowded-cells](crowded-cells.md) | A slow node keeps its clients if its peers have lately been slow too. |
| [remedies](remedies.md) | Shunning, draining and going home move load only to where there is room. |
| [placement](placement.md) | A degraded host costs only itself, and two hosts can found a group. |
| [cells](cells.md) | A cluster grows by cells, and nothing on a turn's path waits for etcd. |
| [membership](membership.md) | A process has one view of who is in the cluster. |
| [identity](identity.md) | Directories, connections and calls say whose they are, and an id has one process. |
| [kubernetes](kubernetes.md) | A hook, and not readiness, holds back a restart that would stop matches. |
| [etcd-login](etcd-login.md) | Nodes speak gRPC to etcd, with no generated client. |
| [dead-machines](dead-machines.md) | A cell removes a silent host, gives new ones their ids, and gives data up only for a machine that is destroyed. |
| [who-says-a-group-has-stopped](who-says-a-group-has-stopped.md) | Only a complete survey may lead to a force-close. |
| [last-copies](last-copies.md) | What proves that a silent host has the last copy of nothing. |
| [decommission](decommission.md) | The cell itself removes a host that is to leave, and its id can be used again. |
| [admission](admission.md) | A cell takes only what it could carry with one machine gone. |
| [one-limit](one-limit.md) | Every host keeps one limit, which rises only on evidence. |
| [balance](balance.md) | The lowest host moves replicas, leaders and then players to where there is less work. |
| [zones](zones.md) | A zone is lost like one machine, and may return on blank disks. |
| [regions](regions.md) | A cell may span three regions, and a failover costs six round trips. |
| [three-replicas](three-replicas.md) | A group has three replicas and not five, and a match never leaves its group. |

## Disks, restarts and upgrades

| Entry | The decision |
|---|---|
| [write-ahead-log](write-ahead-log.md) | One frame for each sync and one checksum for each record, so that a loss is noticed and stays small. |
| [recovery](recovery.md) | A restarted replica asks its peers before it trusts its disk. |
| [safe-restart](safe-restart.md) | A proof kept in memory lets a host restart beside a dead one. |
| [recorded-membership](recorded-membership.md) | Foundings, incarnations, invitations and tombstones replace what recovery used to infer. |
| [seal](seal.md) | A group that may have lost a saved turn never closes another. |
| [issued-ids](issued-ids.md) | A group's id shows that its cell issued it, so no silence can deny its matches. |
| [hold](hold.md) | After a power cut, a room hears its players before it closes a turn. |
| [witness](witness.md) | A cell's bucket remembers how far each disk had come, and so tells backups from a power cut. |
| [waiting-for-the-store](waiting-for-the-store.md) | Why matches wait for the store after a power cut, and how a disk shows that its record is too old. |
| [repair](repair.md) | Damaged logs are reassembled from the pieces on all disks. |
| [formats](formats.md) | One format number versions all that servers store and send. |
| [format-floor](format-floor.md) | A build reads every format, and runs only format 3 and later. |
| [uploader](uploader.md) | A slow or dead store takes a fixed share of a host's memory, and holds up no match. |
| [archive](archive.md) | A match leaves its replicas only once the archive holds it safely. |
| [write-once](write-once.md) | Archived objects are never replaced, an accepted loss revives no match, and unreadable is not absent. |
| [cut-offs](cut-offs.md) | A cut-off is stored beside a result, and ranked when it is read. |
| [store](store.md) | A cluster with no bucket runs a small S3 server of ours, and old folders are imported offline. |
| [lost-cell](lost-cell.md) | Each group copies its segments to the store, and a lost cell's heir turns them into cut-offs. |
| [one-store](one-store.md) | A cell has one store, and only the store can say that something is absent. |
| [archive-repair](archive-repair.md) | Archive folders compared their contents and repaired each other, until one store replaced them. |
| [feed-heads](feed-heads.md) | Hosts tell each other how far the feed has got, so its readers need not list a bucket. |
| [history](history.md) | A year of history goes to PostgreSQL, and the archive is listed once in each retention. |
| [search](search.md) | A search scans an index that can be made again from the statuses. |
| [streaming-replays](streaming-replays.md) | Replays move through temporary files, in bounded memory. |
| [repeated-rescues](repeated-rescues.md) | A rescue is repeated until its copy has stood still. |
| [two-dates](two-dates.md) | An object expires only by both the store's date and the hosts'. |
| [cures-that-change-turns](cures-that-change-turns.md) | Five cures for known issues, and the counter-example to each. |

## The edge and its clients

| Entry | The decision |
|---|---|
| [edge](edge.md) | A client is a cursor into shared turns, and has no queue of its own. |
| [burst](burst.md) | What happens when 20,000 clients reconnect at once. |
| [overload](overload.md) | What an edge thread does when it has too much work. |
| [fan-out](fan-out.md) | An edge's unit of work is a room's turn, and the sweep passes over connections that need nothing. |
| [edge-scheduler](edge-scheduler.md) | One scheduler, one meter and one gate replace 22 mechanisms. |
| [congestion](congestion.md) | Each edge thread paces its packets by what all its clients lose, and how long they wait. |
| [second-path](second-path.md) | A follower relays turns when the path from the leader stalls. |
| [one-client](one-client.md) | Three ways in which one client could harm others, and their cures. |
| [cheap-passes](cheap-passes.md) | A spectator's pass needs no log entry and no call, and is issued at the lowest priority. |
| [descriptors](descriptors.md) | One budget shares out a process's file descriptors. |
| [shares](shares.md) | Each API key and each pass has a share of a node, and an order waits for its audit line. |
| [webtransport](webtransport.md) | A browser keeps its WebSocket, and datagrams carry copies of its bytes. |
| [transports](transports.md) | Our own UDP transport on Noise, compared with QUIC. |
| [udp-by-default](udp-by-default.md) | Three holes in the UDP transport are closed, and TLS is tried only when no edge is heard. |
| [lean-turns](lean-turns.md) | Turns leave out what a client knows, and the edge compresses commands. |
| [bytes](bytes.md) | Repeating only what a path's losses justify, and shorter headers. |
| [lean-packets](lean-packets.md) | A small turn gets a header of one byte, and a short tag from Ascon. |
| [repairs](repairs.md) | A lossy path gets repeats, parity or duplicates, by how much it loses. |
| [players-networks](players-networks.md) | The SDK forgets a network that it has left, and clients' TCP does not use BBR. |
| [tls](tls.md) | What TLS costs for each turn, and what was tried to lower it. |
| [full-cores](full-cores.md) | Why a core missed its bound at 55% busy, and why the cost cannot be halved. |
| [tail](tail.md) | A group's newest turns stay in its log's entries, and rooms keep no copy. |
| [comparison](comparison.md) | How two builds' speed is compared, and what spoilt the first comparisons. |
| [past-measurements](past-measurements.md) | Costs, latency, memory and bursts before the data path was rebuilt. |
| [tls-records](tls-records.md) | Why TLS records and WebSocket frames are handled without their libraries' buffers. |
| [prefetching](prefetching.md) | A server loads the memory of sixteen connections at once, since it mostly waits for memory. |
| [lean-datagrams](lean-datagrams.md) | A turn is sealed in its batch with a kept key, and large turns share acknowledgements. |
| [raw-sender](raw-sender.md) | An edge may send whole frames through `AF_PACKET` or `AF_XDP`, by routes that it asks the kernel for. |
| [xdp](xdp.md) | A BPF program copies known players' packets to a ring for each edge thread. |
| [cold-clients](cold-clients.md) | A client leaves idle sockets alone, and bots are loaded into the cache in groups. |
| [certificates](certificates.md) | A client says which authority it trusts, so a public certificate locks nobody out. |
| [client-failover](client-failover.md) | A client acts on silence, and dials other edges in parallel. |
| [long-paths](long-paths.md) | A round trip of over 300 ms adds to every wait, and a shorter one changes none. |
| [asides](asides.md) | New words of a player travel in a form that a released edge ignores. |
| [standby](standby.md) | A player keeps a second connection, and asks there when a turn is late. |
| [returning-host](returning-host.md) | A host that returns catches up under a budget, and no wait at an edge is endless. |
| [pushed-turns](pushed-turns.md) | Survivors push turns to standbys, clients leave dead edges alone, and a lossy path uses both connections. |
| [prediction](prediction.md) | The SDK guesses turns, and the room holds an input until the turn that it names. |
| [jitter-buffer](jitter-buffer.md) | One late turn sets the playback delay, which then drains away. |
| [engines](engines.md) | C and C# get replays and rulings through callbacks, and the C# declarations are generated. |
| [sdk-packages](sdk-packages.md) | What the SDKs make public, how they are packaged, and a real game as a test. |
| [web](web.md) | The browser SDK began as a port, held to the Rust one by shared vectors. |
| [one-client](one-client.md) | The browser SDK runs the Rust client's core as WebAssembly. |
| [platforms](platforms.md) | Zig builds every desktop's library on Linux, and one match is played from the packages. |
| [local-play](local-play.md) | A local match runs the servers' own room, and a bad network is imitated inside the session. |
| [hidden-tabs](hidden-tabs.md) | In a hidden tab, a worker keeps time for the client and the runner. |
| [overload-at-the-door](overload-at-the-door.md) | An overloaded edge keeps its players, and refuses new callers for almost nothing. |
| [bending-under-overload](bending-under-overload.md) | Why an overloaded edge lost its players and let nobody back in, above all over TLS. |

## Matches and the API

| Entry | The decision |
|---|---|
| [builds](builds.md) | A match names its game's build in its spec, and its tickets keep other builds out. |
| [divergence](divergence.md) | Hash reports are stored with the turns, so a late one can be judged. |
| [desyncs](desyncs.md) | A flag's turn asks for a snapshot, which gives each side's state and lets the minority reload. |
| [snapshots](snapshots.md) | A snapshot is uploaded only when a joiner needs it. |
| [control-plane](control-plane.md) | Any node answers any request, and waits out a failover. |
| [day](day.md) | A league's day needs no operator, and a silent host or cell delays a create by under a second. |
| [idempotency](idempotency.md) | Idempotency keys survive when cells are added or retired. |
| [large-tables](large-tables.md) | Old keys move into immutable tablets, so no compaction grows with their number. |
| [overflow](overflow.md) | A large audience is shared with the gateways, and then the hosts, of other cells. |
| [broadcast](broadcast.md) | Passes that do not fit are refused. A larger audience watches immutable chunks through a cache. |
| [health](health.md) | Health checks and 404s need fresh evidence, and fail closed. |
| [one-page](one-page.md) | One alert pages for what players feel, and names the cause. |
| [forged-snapshots](forged-snapshots.md) | Snapshots are held under their digest, and served only while they are the winner. |
| [saves](saves.md) | A suspended match's snapshot is in the archive, and its backing in the log. |
| [upload-rate](upload-rate.md) | A server widens its datagram window for an upload, and a paced TCP is not taken for a queue. |
| [traced-bursts](traced-bursts.md) | What the slowest commands of a failover wait for, and what is left. |
| [bystanders](bystanders.md) | Who feels a dead machine, where the cores go meanwhile, and why TLS cannot be made much cheaper. |
| [moves-and-searches](moves-and-searches.md) | Why the burst over TLS got worse: late standbys, crowded moves and searches. It has the roofline. |
| [spreading-moves](spreading-moves.md) | Why a dead machine's clients moved all at once, the end of the guests' class, and both bursts beside version 0.3. |
| [burst-costs](burst-costs.md) | A burst is short of processor time on both sides, so less is done in it. It has the latest table of where the time goes. |
| [takeover](takeover.md) | The replica thread's long steps in a takeover, a return and a compaction, and what shortened each. |
| [cost-of-a-turn](cost-of-a-turn.md) | What a match-turn costs edges and clients, call by call, and what each saving gained. |
| [peak-load](peak-load.md) | Zones, regions and large matches hold at full size, and the bursts still miss. |
| [seats](seats.md) | A match has 1 to 250 seats, and one of up to eight keeps its bytes. |
| [smoothness](smoothness.md) | Clients report their stalls, the leader adds them up, and replicas keep a timeline in memory. |
| [timeline findings](timeline-findings.md) | The server works out each stall's cause and player when a timeline is read, and the console only draws that. |
| [timeline blame](timeline-blame.md) | A timeline names a side only on evidence against it, and otherwise says that the cause is unknown. |
| [API schemas](api-schemas.md) | The schemas of `openapi.json` are generated from the Rust types, in a form that generators of clients can read. |
| [ledger-of-seats](ledger-of-seats.md) | A match keeps a ledger of its seats, and a fork gets a prefix of it. |
| [seats-change-hands](seats-change-hands.md) | One turn divides a seat between its occupants, and signals go through the leader. |
| [season](season.md) | Results and officials use only the events that shipped clients know. |
| [endings](endings.md) | One table ends a match, and an outcome is judged at its own turn. |
| [scopes](scopes.md) | API keys have three nested scopes, and every change is logged with its key. |
| [listener](listener.md) | Every HTTP port has the same guards against callers with no key. |
| [what-a-fork-keeps](what-a-fork-keeps.md) | One pattern names every field that a fork keeps, resets or dates. |

## Performance and deployment

| Entry | The decision |
|---|---|
| [baseline](baseline.md) | The first measured version, with which later ones are compared. |
| [cpu](cpu.md) | Where the processor time goes, and the attempts to cut it. |
| [matches-on-a-core](matches-on-a-core.md) | The production build is guided by a profile, cohorts follow the load, and what limits a core and a host. |
| [room-threads](room-threads.md) | A large host shares the work on its rooms among threads, and keeps one log. |
| [interfaces](interfaces.md) | What each call of a backend or a game takes, and why results were archived slowly. |
| [replica-cost](replica-cost.md) | A host reaches its own edges through memory, and wakes half as often. |
| [joint-thread](joint-thread.md) | The replica thread and the edge stay apart. |
| [cohorts](cohorts.md) | A host's groups close their turns together, to share syncs and wake-ups. |
| [small-machines](small-machines.md) | Tuning for one-core machines. |
| [where-the-time-goes](where-the-time-goes.md) | Each phase of a command on 40 small machines, beside its limit. |
| [thirty-machines](thirty-machines.md) | Two cells as a real deployment: sizing, admission, failover, power cuts and shunning. |
| [thousand-machines](thousand-machines.md) | Slow first packets, and a procedure that fits 1,000 machines. |
| [dress-rehearsal](dress-rehearsal.md) | Bots that may leave a starved machine, the rule for their own times, the size of a cell, and the stores. |
| [run-on-1000](run-on-1000.md) | The questions for the largest run, and why it was not made. |
| [what-the-league-pays-for](what-the-league-pays-for.md) | What standbys, moves and live copies cost small machines, and a run on 100 that dropped nobody. |
| [a-machines-share](a-machines-share.md) | What a two-core machine's share of the league costs, by thread and by packet, and what cut it. |
| [one-core-runs](one-core-runs.md) | The league on up to 100 one-core machines, which carried 35% of their share. |
| [deployment](deployment.md) | The runbook's commands are run as written, under systemd and in a container. |
| [build](build.md) | One quick build for trying Ironfield, and one for production. |

## Testing

| Entry | The decision |
|---|---|
| [simulator](simulator.md) | How the simulator works, and the bugs that its seeds found. |
| [model-checking](model-checking.md) | A model of recovery, the two forks that it found, and the rules that it needs. |
| [tests-that-can-fail](tests-that-can-fail.md) | Coverage marks, planted bugs and mutants keep the tests honest. |
| [test-runner](test-runner.md) | The tests run side by side, under nextest. |
| [readability](readability.md) | A new reader checked the tree, the comments and the size of a turn's path. |
| [manual](manual.md) | The manual is sorted by reader, and uses the field's words in place of the code's. |
| [fuzzing](fuzzing.md) | Fuzz targets corrupt real traffic instead of sending random bytes. |
| [league](league.md) | How the load tester measures, and checks the promises. |
| [witnesses](witnesses.md) | Each machine records its own stalls, and a rule fixed beforehand makes them faults. |
| [control-plane](control-plane.md) | The API is five crates over two cores, and runs whole in simulated time. |
| [instruments](instruments.md) | The load tester reports its own lag, and the simulator runs UDP and fills edges. |
| [reference-game](reference-game.md) | The demo game is cheap to run, yet exposes any wrong byte. |
| [audit](audit.md) | What an independent client and checker found under faults. |
| [simulated-store-faults](simulated-store-faults.md) | The control plane's simulation has a faulty store, and judges each change as it is made. |
| [first-day](first-day.md) | What tripped up a newcomer who followed the documents. |

## Older words

The project once had a vocabulary of its own, which older entries and commit messages still use. The
[glossary](../docs/glossary.md) defines today's words.

| Older word | Today |
|---|---|
| ailing, sick | degraded; in the simulator, having a lasting fault |
| anchor, stand-in, goodbye, receipt, witness, bulletin, standing | gone; see [recorded-membership](recorded-membership.md) |
| fork, for two histories of one match | split |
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
