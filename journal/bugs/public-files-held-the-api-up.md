# One address with no key held up a node's API by asking for its public files

**State:** fixed. **Found by:** an independent test of the guards.

## How it showed

1,000 connections asked for `/openapi.json` again and again. 0.2 MB of requests a second drew 770 MB, and creates at that node took 15 s.

## Cause

A connection with no key was rationed in what it sent, but not in what it was sent, which the API's one thread encrypts.

## Fix

`/openapi.json` and the console's files wait in one line, which moves at 10 MB a second. Each address has one file in it at a time.
Giving them a `Pace`, as broadcasts have, would have freed the thread, but left the link full.

## Test

`files_that_need_no_key_are_sent_at_a_limited_rate`, `a_crowd_from_one_address_is_paced_and_hardly_delays_another`.

## Cost

The console loads 30 ms later. A flood delays it for callers at the flood's own address.
