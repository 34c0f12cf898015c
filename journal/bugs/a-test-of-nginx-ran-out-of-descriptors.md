# A test of nginx ran out of descriptors

**State:** fixed. **Found by:** an independent review of changed tests.

## How it showed

`nginx_does_not_hide_origins_that_hang_nor_let_one_address_fill_their_queues` failed three times of three under `ulimit -Sn 1024`.
With enough descriptors it still failed two runs of four on two busy cores.

## Cause

The limit on an address had moved to a second server, so a request that waits for a node takes four connections. The descriptors ran out before the 257th.
And its 260 viewers repeated one file each, whose failure was then cached. So 257 waited for the nodes at once only if all came within 3 s.

## Fix

The tests raise nginx's limit. `deploy/nginx.conf` says what an operator must raise, since a site's file cannot set it.
Each viewer asks for a new file each time. Their number, the limit and the assertions are as before.

## Test

That test, under the same `ulimit` and load.

## Cost

None.
