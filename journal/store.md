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

## The import

`ironfield archive import` reads every folder's copy of a name before it stores any, because the store takes one write.

- If sound copies differ, it stores none. A vote was considered, but folders repaired each other, so two copies are not two witnesses.
- It copies no mark and no index. `accept-archive` draws the mark, and hosts rebuild the index.
- S3 dates an object by its upload, so retention starts again. That keeps a replay too long, and never deletes one early.
