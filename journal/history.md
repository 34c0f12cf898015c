# A year of history

**The problem.** With 100,000 matches a day, a cell has 36 million after a year. A search for one player then took 26 s, the index's daily comparison with the bucket
would take two hours, and every host listed the whole archive four times a day. For five hosts that is 1.5 million requests a day, at 1,000 objects each.

## Expiry

An object's name has its match's id, and not its date, so only a listing tells which objects are old.

| Option | Requests a day at that size, beside the deletions | Why not, or why |
|---|---|---|
| One host lists | 292,000 | It still grows with the archive |
| Put the day in each name | 200 | A match could no longer be found by its id, and old archives would need moving |
| Take the ids from the index or the feed | 100,000 listings, one for each match's snapshots | It never finds the objects of a match that was lost, and a gap in the index would keep a match for ever |
| A marker for each object, under its day | 200,000 writes | It doubles a match's bill, and old objects have none |
| **List once in each retention, and write down each day's objects** | About 1,300 | Chosen |

These are counts by arithmetic, and not measurements. The last option's 1,300 are 200 pages of listing, and one write, read and deletion for each of the 365 files that a day's objects are spread over.

It works because an object that is stored after a listing cannot expire until a whole retention later. The listing itself still takes two hours once a year. It saves its place every 200,000 objects,
and holds only those in memory. What has already expired is deleted as it is listed, so a store that is too full for a plan is still swept.

## The index

The comparison had three jobs.

- It repaired an index that had fallen further behind than the feed is kept. The index now saves, once a day, that it has the whole feed, and is compared only if that is a week old.
- It dropped the players of expired matches from files that also had younger ones. Those few files are now read, and the store is asked about their oldest entries.
- It found what an operator had added or deleted by hand. We first meant to drop that, but a test showed that erasing a player relies on it. So its period now grows by a day with each file. Small cells keep their week, and no cell lists more than about 5,000 matches a day for it.

`archive import` used to rely on the weekly comparison too. It now deletes the manifest, so the index is made again.

## The export

It is a client of the public feed, so it adds nothing to a host. The feed repeats events, and an heir repeats a retired cell's, so a cursor in the same transaction is not enough. Every row also has a key, and a version replaces only one that it outranks.

The study proposed partitions by day. They would make deleting old rows cheap, but a match's id could then not be unique by itself, and a player's last 50 would probe 365 indexes. One table has neither fault.

It does not fill in matches that are older than the feed. A search could give those, at one read of the store for each.

## Measured

Both measurements are of 0b6e0ff8, on a machine of 32 cores that other work was using too.

**The query.** `scripts/history` loaded 36 million matches into PostgreSQL 15, on tmpfs. They took 31 GB, and 38 GB while the indexes were built.

| The machine's load average | p50, p99 and longest of 1,000 queries, ms |
|---|---|
| About 300, with the database under `nice` | 5.3, **110**, 187 |
| About 85 | 2.3, 3.8, 8.9 |

The first run misses the aim of 100 ms, probably because it waited for a core. A third run, on a quiet machine and a real disk, was stopped after eight minutes, before its queries. So the time from a cold disk is not known.
By arithmetic a query reads about 150 scattered pages, which fits in 100 ms on an SSD and not on a spinning disk. The players are drawn evenly, so most have about 60 to 120 matches.

**An idle cell.** Three real hosts, with a retention of 366 days, used a stand-in for S3 that counted requests and made each status, listing and index file on demand. Its manifest said that the index had just been compared.
The count ran for 30 minutes, from two minutes after the start.

| Requests | 98,304 matches, 24 index files | 36,499,456 matches, 8,911 files |
|---|---|---|
| Reads of the store's mark and the feed's end | 3,132 | 3,135 |
| Reads of the lifecycle rules | 534 | 534 |
| Writes of the hosts' high-water marks | 333 | 323 |
| Listings of live copies; writes of the index | 2; 1 | 4; 1 |
| All | 4,002 | 3,997 |

The built-in search then found a busy player's newest 50 in 0.6 s and 21 reads, in both.

No sweep fell in those 30 minutes, since one comes every three to nine hours. A cell with a retention also lists its archive once in each retention, and deletes each day's expired objects, which a cell of one day has none of.
`a_sweep_reads_only_the_days_that_have_expired_and_the_store_is_listed_once_in_a_retention` checks that routine sweeps list nothing, but at a small size.
