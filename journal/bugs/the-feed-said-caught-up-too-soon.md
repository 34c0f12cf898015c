# The feed said that it had caught up while the holders of its newest results were down

**State:** fixed. **Found by:** an independent review (S18).

## How it showed

With every holder of a stream's newest batches out of reach, the feed answered 200 with an empty page.

## Cause

A page was built from whichever listings came back, and one was enough.

## Fix

A batch is on at least two machines. If hosts on two machines give no listing, an empty page becomes a 503, unless the
loss of all of them has been accepted.

## Test

`the_feed_does_not_say_caught_up_while_two_hosts_that_may_have_results_are_silent`.

## Cost

With folders and two machines down, a reader that has read all that it can gets 503s, until one is back or the loss
of both is accepted. An emptied folder counts as down until it is filled.
