# Spectators of a busy match took 17 s to catch up across regions

**State:** fixed. **Found by:** an independent test of the edge.

## How it showed

The hosts were 60 ms apart, and 32 seats sent 15 KB a second each. Spectators who joined just before the first snapshot broke P13 (late joiners catch up).

## Cause

An edge gets one page in each round trip, and a page had 64 KiB, whatever the match's rate.

## Fix

A page grows to a 48th of its match, but by no more than 8 KiB for each millisecond between the cell's hosts, and to 512 KiB at most. The same joins now take 3.4 s. An edge asks for fewer pages at once while they are long.

We did not keep several pages of one client in flight, since the edge would have to guess where each begins.

## Test

`a_minute_of_a_busy_match_takes_few_pages_across_regions` and `few_pages_are_asked_for_at_once_if_they_are_long`.

## Cost

In such a cell, up to 4 MiB of pages may be ahead of a live turn, where it was 1.5, and an edge's cache holds fewer pages of matches over 3 MiB. A gateway that is far from hosts which are side by side gains nothing.
