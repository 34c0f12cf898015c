# With many broadcasts, players uploaded one snapshot without end, and offered parts got a 404

**State:** fixed. **Found by:** an independent test of the documented sizes.

## How it showed

One origin served 36 duels with states of 15 MiB. In 20 s their players were asked for the same snapshots 334 more times. Then 100
of the 540 parts that it had offered got a 404.

## Cause

The origin asked its edge for each snapshot once a second, to confirm its offer, and downloaded it again if it had dropped any part.
The snapshots did not fit in the caches of the origin, the edge or the leader, so each question ended at a player. A dropped part of
the present offer was taken for a name that nobody had given.

## Fix

- An offer stands for as long as the match's turns keep coming, since a withdrawal would come before them. The edge is asked again
  once a newer snapshot is due, and then only as often as the present one would come at 1 MiB a second.
- A dropped part of the offer is fetched again, at 16 MiB a second for the whole origin, and its request waits or gets a 503. If
  those bytes cannot be had again, the offer gives way to another.

Not downloading an unchanged offer would not have been enough, because the edge names a snapshot only once it has all its bytes.

## Test

`an_offer_that_still_stands_costs_no_further_upload`, `every_part_of_an_offer_is_served_though_the_origin_has_dropped_it`,
`an_offer_whose_bytes_cannot_be_had_again_gives_way_to_another`.

## Cost

A new snapshot is offered up to a second later for each MiB of its size. One that a desync has brought forward is offered only once
the next regular one is due, or another origin's viewer names it. While a match is paused or over, the edge is still asked once a
second, so more such broadcasts than its cache holds still cause repeated uploads.
