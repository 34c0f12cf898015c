# A caller with no key took gigabytes of a host's memory

**State:** fixed. **Found by:** an independent review (X9).

## How it showed

100 connections to the API sent 45 MiB of HTTP/2 requests, and took a host from 24 MiB to 1,025 MiB. 300 took it to 2,792 MiB.

## Cause

Each connection could open 1,024 streams, with 16 KiB of headers each, which header compression makes cheap to send. Every stream became a
task that waited for its turn, so the node held the requests of all connections before it had looked at any key.

## Fix

A request is run at once, as far as it goes. One that is refused for its key, its scope or its key's share is therefore answered and gone
before the next is taken. A connection that is not kept may have 64 requests that wait, whether for the node or for the caller to read.
A review then kept 0.8 MiB for each connection in bodies that nobody read, so one that sends 128 KiB and shows no key is closed.

## Test

`requests_with_no_key_take_little_memory_however_many_share_a_connection`, which took 1,093 MiB before, and
`a_connection_with_no_key_is_read_a_little_at_a_time_and_not_for_long`.

## Cost

On an HTTP/2 connection that has shown no key, or is beyond its key's share, a request beyond 64 waiting ones is reset, and has no effect.
