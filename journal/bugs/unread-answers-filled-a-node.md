# Answers that nobody read filled a node's memory

**State:** fixed. **Found by:** an independent test of the API's guards.

## How it showed

The read-only key asked for listings over HTTP/2 and took no bodies. A host grew by 3 GB in 20 s.

## Cause

A request gave its slot back when its handler returned, and nothing counted the answer after that. The timer for stalls watched the socket,
which stays writable when only a stream's window is closed.

## Fix

- An answer's bytes count against its key until they are freed. At 128 MiB the key's requests get a 503. Broadcasts' files share one such allowance.
- A stream is reset once it has taken no chunk for 30 s.
- A key has 4,096 open streams, besides 64 on each connection. That bounds unread refusals too.
- A page of a search ends at 8,000 seats, as a listing's does.

The last chunk of an answer may stay in the HTTP/2 library for as long as its connection does. It stays counted.

## Test

`answers_that_a_key_does_not_take_use_up_only_its_own_share_and_are_cut_off` and `a_page_of_large_matches_is_short_and_the_next_has_the_rest`.
The limits on streams and on broadcasts' files have no test of their own.

## Cost

A few allocations for each answer. Viewers who reach the API's port directly can use up the broadcasts' allowance.
