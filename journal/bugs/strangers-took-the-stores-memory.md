# A caller with no key took gigabytes of the store's memory

**State:** fixed. **Found by:** independent tests of the store and of the guards.

## How it showed

25 connections that each sent 19 MiB of a form took 1,000 MiB. So did 2,500 that each sent 400 kB of a head.

## Cause

`s3s` gathers a form before it looks for a signature. The store took any number of connections, and kept each one's head for 120 s.
The API had gained guards against all this, and the store and `dev` were written without them.

## Fix

The store refuses forms unread. The API's way of accepting connections is now [a crate that all three ports use](../listener.md).
A head may have 64 KiB, and a connection that shows no key lasts for 20 s at most. The store has 1,024 of those, and the address with the most loses its oldest.

## Test

`a_form_or_a_long_head_is_refused_before_it_is_whole`, `strangers_get_few_connections_and_push_no_host_out`.

## Cost

An S3 client cannot upload by a browser's form. Hosts never did.
