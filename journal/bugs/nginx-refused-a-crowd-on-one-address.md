# The shipped cache refused a crowd on one address

**State:** fixed. **Found by:** a review.

## How it showed

320 viewers on one address asked for one file while the origins hung. Those beyond 256 were refused.

## Cause

The limit counted requests that only waited in the cache for the same file.

## Fix

The limit is in a second server, between the cache and the nodes.

At first the cache also kept a 502 or a 504 for a second. An independent test showed that `proxy_cache_lock` does not cover the expired entry: after one 504,
256 of 320 viewers reached the nodes, and the rest were refused. That was undone.

## Test

`nginx_lets_a_crowd_on_one_address_wait_for_one_file`, whose crowd comes after a 504.

## Cost

nginx needs a port on loopback, and two more connections for each miss. While no node answers, those who wait for one file try one after another.
