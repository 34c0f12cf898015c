# `ironfield dev` served a caller who had no key with the operator's

**State:** fixed. **Found by:** an independent test of the guards.

## How it showed

`GET /v1/broadcasts/../key`, with no key, answered `"scope":"operator"`. Every other `GET` could be reached in the same way,
from the whole network if `dev` had `--listen`.

## Cause

The proxy asks for no key under `/v1/broadcasts/`. It forwarded with a client that added the operator's key unless the caller had sent one,
and that client resolved the dots. The same route gathered up to 64 MiB of body.

## Fix

The proxy forwards with no key of its own, so the host judges the caller. The route that needs no key reads no body.

## Test

`dev_lends_its_key_to_no_caller`.
