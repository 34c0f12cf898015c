# An edge's death left a suspension, save or fork without a snapshot

**State:** fixed. **Found by:** an independent test of saves and the API.

## How it showed

The players' edge was killed during a suspension's upload, or just before a save or fork. They were back in 0.3 s. The call succeeded with nothing
archived, and so did a second save a second later.

## Cause

The search for a snapshot ended as soon as no backer was attached, and its result was remembered for 3 s.

## Fix

The archive's search waits for a backer whose connection, edge or leader was lost in the last 10 s, within its own limit of 40 s. A seat that comes
after the search has ended reopens it, but only in its first 20 s, so that no seat can keep it going.

## Test

`a_suspension_waits_for_the_backers_whose_edge_dies_during_the_upload`, `a_save_waits_for_the_backers_whose_edge_has_died_or_is_silent` and
`a_save_asks_the_backers_that_have_come_since_the_last_one_found_nobody`. `a_backer_that_comes_and_goes_delays_a_save_only_so_long` guards the limit.

## Cost

These calls take up to 10 s longer if the backers have just gone for good. A seat that keeps reconnecting, while no other can deliver, can stretch a search to 60 s, where it was 40 s.

## What a review found

A suspension that began over 3 s after the loss did not wait for those seats to vouch. It now counts them for the same 10 s.
The test is `a_suspension_waits_for_the_players_who_lost_their_edge_a_few_seconds_before`.
