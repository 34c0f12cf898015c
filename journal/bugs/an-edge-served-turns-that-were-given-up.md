# An edge served turns that were given up to a client that joined later

**State:** fixed. **Found by:** an independent tester of recovery.

## How it showed

Two disks were lost, and an operator accepted that. Two clients then joined from turn 0 at different edges, and differed in 211 turns.

## Cause

An edge kept pages for 20 s, and a feed's newest turns for as long as it had clients, whatever happened to the log. By reading, a host that returned
with the old log could also relay its turns into a feed of the new one.

## Fix

A leader names its era when it opens a feed. If that has changed, the edge forgets the feed's turns. Pages are kept by era, and a follower relays only to a feed of its own era.
Clients stay connected, and those that had lost turns report a fork, as before.

## Test

`a_client_that_joins_after_a_hold_gets_no_turn_that_was_lost`, `a_follower_relays_nothing_to_a_feed_of_another_era`.

## Cost

One more number in two messages between edges and hosts. After a change of era, clients that are behind are served from pages.
