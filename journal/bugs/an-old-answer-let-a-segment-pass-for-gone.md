# A joiner was told that turns were lost, while a host that had got them since was down

**State:** fixed. **Found by:** an independent review, by reading.

## How it showed

Two replicas lost a segment. One told the other that it lacked it, then fetched it from the third, and went down. The third lost its copy too. The first replica, as leader, told joiners that the turns were lost for good,
and called the replay lost, though a disk had the segment.

## Cause

A holder's word that it lacked a segment counted for ever.

## Fix

A segment counts as gone only if every holder has said so in the present round of asking or the last, or has been accepted as lost. Recovery still waits for one answer only, so no group stops that did not before.

## Test

`a_joiner_is_not_sent_away_while_a_host_that_is_down_may_have_got_the_segment_since`.

## Cost

While a holder is down, a joiner who needs a lost segment is told to ask again, until `accept-damage`, which `health` asks for as before.
