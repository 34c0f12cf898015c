# A joiner who needed a lost segment was never told why it got no turns

**State:** fixed. **Found by:** an independent review.

## How it showed

The leader answered each request for those turns with an empty page, so the edge asked again until it sent the client away as `Overloaded`.

## Cause

A page could not say that its turns were lost.

## Fix

The leader answers `TurnsLost`, and the edge ends the connections that need that turn with an `Unreachable` whose detail begins with `turns lost:`.
The SDKs take that as final. That is said only once
every holder has failed to supply the segment, or an operator has accepted the loss. While a host that may have it is down, clients keep trying.

## Test

`a_joiner_who_needs_a_lost_segment_is_told_so`, `a_joiner_is_not_sent_away_while_a_host_that_is_down_may_have_the_segment` and
`only_those_who_need_a_lost_turn_are_sent_away_and_they_are_told_why`. `a_client_stops_when_it_is_told_that_its_next_turn_is_lost` is the SDK's.

## Cost

None. An older client can read why, and tries the next edge as it did before.
