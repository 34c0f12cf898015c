# A key that hung up on its requests closed the links between hosts

**State:** fixed. **Found by:** an independent review (V4).

## How it showed

The read-only key sent listings and hung up, again and again. Sound hosts then counted as down, and some of the matchmaker's creates were refused.

## Cause

Each abandoned request cancels its calls to other hosts. HTTP/2 takes 20 cancelled streams that it has not yet looked at for an attack, and closes the connection.

## Fix

That limit is lifted for nodes, and with `--plaintext` for everyone.

## Test

`a_link_between_nodes_outlasts_many_cancelled_calls`.

## Cost

None.
