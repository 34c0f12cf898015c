# The store's log let its reader sign any request, and anybody could fill it

**State:** fixed. **Found by:** an independent test of the guards.

## How it showed

With `IRONFIELD_LOG=debug`, a `DELETE` with a made-up signature made the store log the right one, which then worked.
At the default level, one connection with no key wrote 30 MiB a second to the log.

## Cause

`s3s` logs whole requests, and each refusal with its caller's bytes.

## Fix

No level of the log lets `s3s` write. Adding `s3s=off` to the filter would not have done, since `s3s::ops=debug` outranks it.
The libraries for HTTP, TLS and QUIC log only errors unless `IRONFIELD_LOG` names them, since some warn of each stranger's connection.

## Test

`at_no_level_does_the_log_have_a_key_a_signature_or_a_callers_words`.

## Cost

The store's log no longer shows refusals. The refused host's log and `health` do.
