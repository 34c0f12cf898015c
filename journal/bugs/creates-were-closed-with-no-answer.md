# Creates within a key's quota were closed with no answer

**State:** fixed. **Found by:** an independent test of overload.

## How it showed

With 400 creates at a time at each host, each on a connection of its own, 787 of 7,200 got no answer.

## Cause

A node with 20,000 descriptors had 312 places for connections that it does not keep. A client that opened 400 before it wrote lost the oldest. A newcomer also ended a request in progress,
once those had three quarters of the places.

## Fix

Those places now cover a key's 512 requests, up to seven eighths of the API's descriptors. A request that would take one of the places that newcomers need gets a 503.
We first made only the second change, and 266 of 7,200 were still closed, against 264 before. With both, none was. Each is one run.

**It costs** a 503 where a node with few descriptors has over 312 requests of one key on connections of their own, of which some used to be served.

## Test

`a_caller_may_open_a_connection_for_each_of_many_requests_before_it_sends_any` and `more_requests_than_a_node_has_places_for_are_each_answered`.
