# A search scans an index that can be made again

## The problem

Support starts from a player's id, and only live matches could be searched. The feed has 14 days, in no order. Statuses are found only by a match's id.

## Options

| Option | Why not, or why |
|---|---|
| An empty object for each player and match | A write for each seat triples a match's bill, and finds no part of a label |
| A database on each host | Every host would read every status of a bucket, and again after each replacement |
| Index files that are copied and repaired as other objects are | Their loss would need an operator, though nothing is lost |
| **Each store indexes its own statuses, and the cell merges the findings** | Chosen |

Only the last was built. Files of 512 KiB hold folded names in about the order of time, so most pages need only the newest. A rare player needs them all, and `memmem` rules out
most without decoding. A scan stops after 2 s and gives a cursor. Among tens of millions of matches that means many short pages, unless the search has dates. A filter for each file would be the next step.

The date is the match's end. Its creation would never change, but a long match that has just ended would then be far down the list.

## Measurements

Three hosts, six players a match, a few players far busier than the rest, and 25 ms for each request to a stand-in for S3. The hosts shared one folder in memory, so each indexed
everything. The build had assertions, and the machine had twice as much work as cores. Times are medians of seven requests over HTTP.

| | Folder, 5,000 | Bucket, 5,000 | Folder, 500,000 | Bucket, 500,000 |
|---|---|---|---|---|
| The newest 50 | 23 ms | 44 ms | 93 ms | 80 ms |
| A player with one old match | 18 ms | 32 ms | 323 ms | 96 ms; the first took 832 ms and 159 reads |
| A player with about 30, spread over all | 21 ms | 39 ms | 624 ms | 348 ms |
| A range of dates | 14 ms | 40 ms | 73 ms | 72 ms |
| The first build | 2 s | 4 s | 150 s | 426 s, with 500,173 reads, 1,017 listings and 166 writes |
| Complete again after a restart | 0.2 s | 0.1 s | 6 s | 0.1 s |

Once the index is in memory, a search reads one object for each match that it returns.

## A wrong guess

Folding looked cheap enough for the replica thread, where live rooms are searched. But 30,000 Cyrillic names took 292 ms with Unicode's tables, which would have
cost the host its groups. A table that is filled block by block takes 6 ms. Names with a letter that becomes two, such as ß, take 39 ms.
