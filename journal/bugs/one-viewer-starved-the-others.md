# One viewer starved the others through the cache

**State:** fixed. **Found by:** an independent test of the limits.

## How it showed

One address asked for old turns one by one on 2,500 connections, and another viewer waited 22 to 26 s for a chunk.

## Cause

Each such name misses the cache, and an origin has 256 places for a match's requests to wait in.

## Fix

The shipped nginx answers at most 256 requests of one address at once.

## Test

`nginx_does_not_hide_origins_that_hang_nor_let_one_address_fill_their_queues`.

## Cost

A crowd behind one address may get a 503, and asks again. A flood from many addresses still needs a CDN's defences.
