# A store of our own, and the import of folders

## The problem

A cell keeps its archive in one store, which must refuse a second write of a name, let one writer win a race, and sync before
it answers. A studio with a cloud account has a bucket. `ironfield dev`, the tests and a small event need something that
starts with one command.

## The options

Each server had 200 races of eight conditional writers, and 50 writes under `strace`.

| Server | Races with two winners | Syncs in 50 writes | Verdict |
|---|---|---|---|
| s3s-fs 0.14 | 166 | 0 | It looks for the name, and then writes. The tests had used it as their bucket |
| Garage 2.2 | 200 | 0 | It ignores the condition |
| SeaweedFS 4.18, by default | 0 of 15 | 0 | A second program to install, and it must be told to sync |
| MinIO 2025-01-20 | 0 | 50 | Right, but its makers have archived it |
| A trial on `object_store`'s local files | 0 | 102 | One lock for all names, so each sync stops every request. Its uploads in parts replace their target |
| `ironfield store` | 0 | 101 | Chosen |

Hosts could also have used a shared directory themselves. That is a second code path, which only tests and small events would run.

## The design

`s3s` parses requests and checks signatures, and `hyper` serves them. We wrote about 800 lines. 0.14 is the last `s3s` that builds with Rust 1.95.

- **An object is a plain file at its key,** so `rsync` is the backup and `ls` the inspector. The price is that `a` and `a/b` cannot
  both be keys, and that there is no place for `x-amz-meta` headers. Both are refused, and hosts need neither.
- **Each name has a lock, held from the check of the condition to the sync of the folder.** Reads and listings take it too. Otherwise a host could
  lose a race to an object, count it as safe, and a power cut could then undo it. The object's own sync comes before the lock.
- **A new folder is synced under a lock for all folders.** The first design made folders freely. A second writer could then find a folder whose
  own name was not on disk yet, and acknowledge an object in it. Syncing every ancestor on every write would take five syncs more.
- **A failed sync of a folder stops the process.** The name is visible by then, and a replaced object cannot be put back. Each start syncs the
  whole file system first, which also covers a kill between a rename and its sync.
- **The ETag is the file's date, in nanoseconds, and its size.** A hash would need a second file or an extended attribute, which backups drop.
- **Unfinished uploads are in memory.** A restart forgets them, and the host sends the replay again from its segments.

## Access

Mutual TLS was the first idea, since servers already know each other that way. But hosts of fd37aaa1 must move onto this store before they
upgrade, and they can only sign with an access key. So the store has signatures alone, and the key is derived from the ticket key, which only servers have.
It rotates with that key. The certificate is the nodes' own.

Over TLS the store ignores a signature's date. The date only limits how long an eavesdropper can repeat a request, and checking it would let
one wrong clock, the store's, lock every host out. With `--plaintext` it is checked, as S3 does.

The first launchers gave hosts `s3://` and four `AWS_*` variables. One test started a host without them, and the S3 client then asked a cloud's metadata address
for a key. `ironfield://` reads no variable, and has no such fallback.

## Replicated stores

A studio with no cloud account needs more than one copy. Each candidate ran as three nodes on one machine, on loopback and one disk, once. A node was
killed with SIGKILL. No power was cut, so `strace` stood in for that: it showed which files were synced.

| Check | Ceph 20.2.4 | Ceph 16.2.15 | SeaweedFS 4.18 with etcd |
|---|---|---|---|
| A second write of a name | Refused | Refused | Refused |
| The same, as an upload in parts | Refused | **Replaced it** | Refused |
| Races of eight writers with two winners | 0 of 200 | 0 of 200 | 0 of 15 |
| Races of six uploads in parts without just one winner | 0 of 50 | Not run | Not run |
| Objects denied by another node just after their write | 0 of 200 | 0 of 200 | 0 of 200 |
| Syncs in 50 writes | 501, of which 447 on the OSDs | 915, of which 894 on the OSDs | 501, of which **none on a volume** |
| Writes beside a dead node | 40 of 40 | 40 of 40 | 40 of 40 |
| Reads of those and of 200 older objects | All | All | All |
| 30 s after that node returned and another died | All 40 read and listed | All 40 read and listed | **No answer** in 15 s |
| Stored objects that a conditional write then replaced | 0 of 10 | 0 of 10 | 0 of 10 |

Each Ceph node was a monitor, a BlueStore OSD and a gateway, with three copies, no manager and no authentication between its daemons. Version 20 came from Debian's unstable suite.
Three hosts then played 100 matches on it for 90 s, through one gateway and without TLS, and another of its nodes was killed in the middle. Every promise held, 93 replays were checked,
and `health` passed afterwards. The manual's load balancer was not tried.

Each SeaweedFS node was a master, a volume server, a filer, a gateway and an etcd member, with two copies and `fs.configure -fsync` on the buckets.

Two wrong guesses. A count of syncs was meant to show durability, and SeaweedFS passed it, but all of its syncs were etcd's and its masters'. And the first checks tried the condition only on
writes in one piece, which Ceph 16 passes. The hosts' own probe tries both.

The manual's other rows are from earlier runs of the same checks. With three nodes, MinIO 2025-01-20 denied 40 of 40 objects, and replaced 10 of 10, in the last two checks.
SeaweedFS with a metadata store on each node denied 2 of 200 new objects, and took 0 of 40 writes beside a dead node.

## The import

`ironfield archive import` reads every folder's copy of a name before it stores any, because the store takes one write.

- If sound copies differ, it stores none. A vote was considered, but folders repaired each other, so two copies are not two witnesses.
- It copies no mark and no index. `accept-archive` draws the mark, and hosts rebuild the index.
- S3 dates an object by its upload, so retention starts again. That keeps a replay too long, and never deletes one early.
