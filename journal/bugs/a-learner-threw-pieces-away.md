# A replacement went ahead without the pieces of a segment that it was sent

**State:** fixed. **Found by:** an independent review (K8).

## How it showed

Three copies of a segment were damaged, and the host with the missing piece could reach only the spare. The spare was
sent all three copies and took that host's place. The replay then answered 409.

## Cause

`Segments::install` could only mend a local file, and a new replica has none.

## Fix

The first damaged copy is kept, so the next one mends it. The core counts it among its damaged files, so it is offered
to peers, and deleted with the rest. The simulator's disk does the same.

## Test

`a_host_without_a_segment_makes_one_from_the_damaged_copies_that_it_is_sent`.

## Cost

None.
