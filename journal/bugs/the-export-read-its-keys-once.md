# The export read its keys only once

**State:** fixed. **Found by:** an independent test of the operator's tools (OP3).

## How it showed

After a rotation of the authority, the export went on over its open connection. At the node's next restart it logged `UnknownIssuer` for ever, copied nothing, and did not exit.

## Cause

It made one client at its start, with the trust and the API key of that moment.

## Fix

It makes a new client from its files each time that it lists the cells, which is every 10 s. To do that only after a failure would leave it trusting a retired authority.

## Test

`the_export_follows_a_rotation_of_the_authority_and_of_its_key`.

## Cost

One TLS handshake for each cell, every 10 s at most. A key that is given with `--key` still changes only with a restart.
