# A slow link between servers carried turns, but could never be made again

**State:** fixed. **Found by:** an independent review (D7).

## How it showed

With a round trip of 0.8 s between hosts, turns flowed until the network blinked, and never afterwards.

## Cause

TCP, TLS and the hellos take three round trips, and had 2 s in all.

## Fix

Each of the three steps has 2 s, plus the round trip that the kernel has measured. A dialer also adds the round trip
of its last connection, since the first step comes before any measurement. Until there has been one, every fourth attempt gets 4 s.

## Test

`a_link_with_a_round_trip_of_over_a_second_is_made`,
`a_first_connection_is_now_and_then_given_time_for_any_round_trip_that_a_link_can_bear`.

## Cost

A caller with no key that keeps sending is hung up on after 6 s and not 2, or 30 s if it feigns a slow link. It
still makes way for newer ones. A host that has never been reached may be found up to 1 s later.
