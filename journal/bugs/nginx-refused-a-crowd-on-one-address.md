# The shipped cache refused a crowd on one address

**State:** fixed. **Found by:** a review.

## How it showed

320 viewers on one address asked for one file while the origins hung. Those beyond 256 were refused.

## Cause

The limit counted requests that only waited in the cache for the same file.

## Fix

The limit is in a second server, between the cache and the nodes. If no node answers, the cache keeps that for a second, since those who waited would otherwise try one after another.

## Test

`nginx_lets_a_crowd_on_one_address_wait_for_one_file`.

## Cost

nginx needs a port on loopback, and two more connections for each miss. A file can fail for up to 2 s after the nodes are back.
