# Hosts tell each other how far the feed has got

## The problem

An independent review counted 11 listings for an empty poll of five hosts' feed in a bucket, and ten more after each rolling restart. For 200 cells that
cost more than the cores. A backlog came at 37 results a second with 25 ms a request, since each batch was awaited in turn and seldom holds two results.

## Options for the idle reader

| Option | Why not, or why |
|---|---|
| Remember finished streams | Still a listing for each live stream in each poll |
| Gossip each stream's head, and list once a minute | For that minute, an empty page may hide the last results of a host that has died |
| Ask every host, and list if any is silent | Right, but one dead host brings the bill back |
| Release a match only once a majority has heard of its batch | A cell with half its hosts down would keep every ended match |
| **Release it once a host in another zone or machine has heard** | Chosen. It is the rule that folders already have for copies |

The first four were reasoned about, and not built. Heads are only in memory, so a host counts only after one look at the whole feed. It looks again when
the cell's hosts, format or inherited cells change, and after each sweep. If two zones or machines are silent, readers list whatever may have moved.

A writer that nobody hears still writes its results, once. Only their release waits. Heads also show that a stream's *last* batch is missing, which nothing did before.

An idle reader that asked three hosts at random for 180 s, with over 30 streams, made 2 listings. Five hosts were upgraded from d10dfc9b and then killed or frozen, one or two at a time,
14 times. None of 1,965 empty pages came before the result of a match that had been released, and all 368 results came.

## The backlog

Results a second, from 6,000 batches of one result each, in a stand-in for S3 that answers after 25 ms. Each is three runs of an optimised build with assertions.

| | 1 stream | 30 streams | 600 streams |
|---|---|---|---|
| One at a time (300 batches) | 37 | | |
| 64 fetches ahead | 1,218 to 1,239 | 1,336 to 1,364, with 396 listings | |
| 96 ahead, shelves listed together, and only the streams that the page needs | 1,701 to 1,754 | 1,737 to 1,746, with 130 listings | 1,133 to 1,144 |

The last row's three changes were not timed apart. Each fetch takes a connection, and a host keeps only 512 descriptors for itself.

## Ordinary buckets

- **Lifecycle rules.** Renewing the mark is enough for a real rule. Putting a deleted one back must not hide an emptied bucket, and "it has some object" is no proof,
  since a busy host writes one at once. The proof is a batch from before the mark was last seen. A slow deletion of everything begins with the mark, so [that batch is then watched](bugs/slowly-emptied-bucket-passed-for-a-rule.md).
- **Slow uploads.** `reqwest`'s read timeout runs through an upload. Timing progress is no use, because buffers take megabytes at once. The limit is now
  32 KiB a second, shared among a host's uploads. An 8 MiB replay reached SeaweedFS at 1.6 Mbit/s with no retry.
