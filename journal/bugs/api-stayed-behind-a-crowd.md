# An API that had fallen behind a crowd never recovered

**State:** fixed. **Found by:** an independent review (L2).

## How it showed

An API with a tenth of a core served 170 passes a second. When 6,000 requests came within 3 s it fell to under 20 a second, for good.
A later review found that one address which kept dialling, with no key, cut off 6 of 10 honest callers that were 80 ms away.

## Cause

The runtime gave tasks that another thread had woken, which are the requests in progress, one turn in 31 while new connections kept it busy.
And each new connection pushed out the oldest that was not kept, whoever's it was, even in the middle of a request.

## Fix

Requests in progress get every other turn. The listener lets other tasks run after each accept. A new connection pushes out one of the address
that holds the most places, and one that is being served only if that address has no other. Addresses with under a quarter of the places count as
equal, since a review showed that strangers with one place each could otherwise cut off a caller with eight.

## Test

`tasks_that_other_threads_wake_do_not_wait_behind_a_crowd_of_local_ones` and
`the_address_with_the_most_places_loses_its_oldest_connection_that_is_not_being_served`.

## Cost

While a crowd drains, other callers still wait in the kernel's backlog.

On a machine that was short of cores, a crowd then delayed another key's calls about twice as much as before. That has [its own fix](a-crowd-delayed-another-key.md).
