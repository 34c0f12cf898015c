# On a busy cell, spectators waited a minute for their matchmaker's search

**State:** fixed. **Found by:** our runs of `scripts/acceptance cold-tls`.

## How it showed

The p99 of a spectator's join was 44 to 78 s at e9a22610, against 2.7 s at 523b1cd. With timestamps in the bots, the slow ones turned out to have no pass
until the run was over. Most then joined within a second or two.

## Cause

A matchmaker finds a match by a listing before it asks for a pass, about 150 times a second in these runs. Three things made those slow together,
two of them our own fixes. We did not measure how much each added.

- Each listing gathered the full health report of every node, only to count the groups without a leader. That was 12 calls beside the 4 that list.
  The API's threads took 8.5% of the servers' cores, at a low priority.
- Since [listings take turns](listings-stalled-every-match.md), each waited for the API's thread to get a core after the one before it.
- Since a key has 32 surveys at a node, a dead host limited it to about 30 listings a second there, because each waited over a second for that host.

Once the queue was longer than the callers' 3 s, they gave up halfway and asked again, and it never drained.

## Fix

- A host's answer to a listing names the groups that it holds and leads, so no report is needed.
- Listings wait at the replica thread, which does one in each iteration and skips those whose callers have gone.
- A host whose last call failed is given 100 ms, and is then named as `unreachable`.

The API's threads then took 0.4% of the cores, and the p99 was 1.3 to 2.7 s in [every later run over TLS](bursts-over-tls-break-promises-about-time.md).

## Test

`waiting_listings_are_answered_while_their_callers_thread_does_not_run` and `a_crowd_of_listings_does_not_queue_for_a_host_that_is_known_to_be_down`.
`listings_whose_callers_have_gone_hold_up_no_other_call` replaces a test of the old queue. Only the full-size runs show the cost of the reports.

## Cost

The answer to a listing between hosts has two more fields. A host that has just come back, and answers slowly, may be named as unreachable until a call to it succeeds.
A key that lists without pause keeps the replica thread busier than it could before, though a turn still waits for one listing at most in each iteration.
