# A lost segment was awaited for ever from a host that had left its group

**State:** fixed. **Found by:** the simulator.

## How it showed

A host was down while its group lost a segment, and was replaced. It came back without the segment. The match was then never archived, and
`health` did not offer `accept-damage`. The seed was 42000863 of `--mix plain,losses,forget`.

## Cause

The former holder still counted as a host that may have the segment, but only the present holders were asked.

## Fix

It is asked until it has answered.

## Test

`a_lost_segment_is_reported_though_a_former_holder_comes_back_without_it`.

## Cost

None.
