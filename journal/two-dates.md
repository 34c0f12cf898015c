# An object expires by two dates

## The problem

A sweep compares a cutoff with each object's date. The cutoff was the median of the hosts' clocks, but the date was the store's alone, so
[a store that was 20 days behind](bugs/a-stores-wrong-date-expired-fresh-results.md) lost the whole feed after ten hours.
Readers of the feed used the hosts' dates instead, so [a host that was ahead](bugs/a-fast-clock-made-readers-wait-for-expired-batches.md) had them wait for deleted batches.

## The options

Only the last two were built. The others were judged by reading.

| Option | Requests | Why not, or what it leaves |
|---|---|---|
| Do not sweep while the store's clock is wrong | None | The clock may have been put right since it dated the objects |
| Count an object's age from the listing that first saw it | None | The archive is listed once in a retention, so a match could stay for two. A new retention would free nothing for as long |
| Record in the store whenever its clock is seen to be behind | A write a day, while it is | It is a new kind of object, and misses a short fault and all that earlier releases stored |
| Put a date in each batch | None | It changes a format, and old batches lack it |
| The built-in store takes the later of its own date and the request's | None | It does nothing for a bucket, or for objects that are stored already |
| Read the hosts' date before a deletion | One read for each match, and four requests for each stream and day | See below |

Both of those are used, since each covers what the other leaves.

## The hosts' dates

A match's date is the end in its status. A cut-off has no end, so it goes by its creation.

A batch has no date of its own. The next batch dates it, or else its stream's head, and those are the dates that readers go by. A stream is written in order, so the sweep
asks only about the last batch that it would delete. A head that a host has learnt from a listing has the store's date, and heads with the same number do not replace each other. So the sweep asks every
host for its heads, and also looks at the results in the batch.

## What is left

These need a bucket that accepts requests from far outside its own time, which S3 does not:

- A match's retention then counts from its end, or a cut-off's from its creation, and not from when it was stored or imported.
- An object whose status or batch is also damaged has only the store's date.
- An upload in parts may be aborted by another host, and is then repeated. An id's reservation ends early, which matters only after 100 hosts have joined in ten minutes.
- Until its match expires, each misdated status is read at every sweep.
