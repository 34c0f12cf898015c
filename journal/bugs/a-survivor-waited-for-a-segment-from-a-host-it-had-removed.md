# A survivor waited for ever for a segment from a host that it had removed

**State:** fixed. **Found by:** the simulator (seed 980023543).

## How it showed

In `--mix plain,losses,forget`, two hosts were accepted as lost, and the third went on without them. It lacked a segment, and they returned before it had finished recovery. The group never played again, and asked for no order.
Seed 1010006499 of `--mix churn,damage,officials` showed the same with no accepted loss, beside a host that had been replaced.

## Cause

A host with a log answers that it may yet make a segment, so the survivor waited for it. But that host was no member any more. It would never apply its log, and was waiting for a running member to dismiss it.

## Fix

A replica that only waits to be dismissed says that it lacks the segment.

It says so even if its entries could make the segment. Having it do that was weighed and left: the first member to finish recovery dismisses it, and it then drops its entries and files anyway.
No promise rests on them, since a voter is replaced only once its successor has every segment, or an operator has accepted the loss of the host or the segment.

## Test

The seeds, in `a_survivor_does_not_wait_for_a_segment_from_a_host_that_it_has_removed` and `voters_do_not_wait_for_a_segment_from_a_host_that_they_have_replaced`.

## Cost

If that host's entries alone could have made the segment, it counts as lost, and `health` asks for `accept-damage`.
