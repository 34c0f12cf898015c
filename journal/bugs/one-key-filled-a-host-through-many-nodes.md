# One key, used at many nodes, filled a host's queue of calls

**State:** fixed. **Found by:** an independent review (U9).

## How it showed

The read-only key kept 500 requests in hand at each of 16 gateways, while syncs were slow. Three of an operator's 22 calls got a 503.

## Cause

Shares were counted where a request came in, and calls between nodes named no key.

## Fix

They name the key in a header. A key may have 512 calls waiting at a host's core, until the core is done with them, and its others wait outside.
That alone moved the queue into the connection between two hosts, where an operator's call waited 23 s. So a host also sends on only 256 for one key.
A second review filled those connections with listings, until `health` called sound hosts dead. A key may now have 32 questions under way that go to every host.

## Test

`a_key_that_is_used_at_many_nodes_has_one_share_of_the_leader`, `a_key_has_only_a_few_surveys_of_the_cell_under_way`.

## Cost

One key has at most 512 calls at a host for each sync, where it had 2,048.
