# `health` and `drain` missed a one-way cut between two APIs

**State:** fixed. **Found by:** a review.

## How it showed

Hosts 1 and 2 could not call host 3, which could call them. `health` at host 3 named that only part of the time.

## Cause

A peer's gossip erased the record that the last call to it had failed.

## Fix

Gossip still ends the suspicion that guides requests. But only an answer takes a host out of a report's `unanswering_apis`, and it is called every second until then.

## Test

`health_never_misses_an_api_that_only_calls_out` and `a_peers_gossip_does_not_show_that_it_can_be_called`.

## Cost

`health` can fail for a second longer after a cut has healed. A new cut still shows only with the next call, within about 7 s, and not in a host's first 10 s.
