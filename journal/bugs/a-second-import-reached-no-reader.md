# A second import reached no reader and no search

**State:** fixed. **Found by:** an independent test of the operator's tools (OP4).

## How it showed

An import was repeated beside a running cell, with a folder that the first had lacked. The statuses were served. But a reader with a cursor got empty pages,
and a search that called itself complete lacked the same ten matches.

## Cause

A host does not list a stream again once its writer has left it. The import deleted the index's manifest, but a running host has its own copy, and may save that.

## Fix

An import ends by leaving an empty object with a random name beside the cell's streams, which a host lists before every empty page and search.
A host that sees those names change lists every stream. The manifest records which names it was compared under, so a restart forgets nothing. The import no longer deletes it.

## Test

`a_second_import_reaches_the_feed_and_the_searches_of_a_running_cell`.

## Cost

No more requests in ordinary use. The note expires with the feed, which costs one more listing of the archive. An import that is stopped leaves no note, and must be repeated.
