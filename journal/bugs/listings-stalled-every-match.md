# The read-only key stalled every match of a cell

**State:** fixed. **Found by:** an independent review (X7).

## How it showed

A caller asked for 400 pages of 1,000 matches, hung up, and asked again. Other matches waited up to 1.7 s for a turn, and creates
failed.

## Cause

Each listing takes the replica thread milliseconds, and stayed in its mailbox after its caller had gone. That time also counted as
the cost of live matches.

## Fix

The replica thread does one listing in each iteration, and [keeps the others waiting](spectators-waited-a-minute-for-a-search.md). A read whose caller has gone is dropped.
Admission leaves out the time of listings and overviews.

## Test

`listings_whose_callers_have_gone_hold_up_no_other_call`.

## Cost

Listings at one host take turns.
