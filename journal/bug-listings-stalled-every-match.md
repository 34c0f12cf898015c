# The read-only key stalled every match of a cell

**State:** fixed. **Found by:** an independent review (X7).

## How it showed

A caller asked for 400 pages of 1,000 matches, hung up, and asked again. Other matches waited up to 1.7 s for a turn, and creates
failed.

## Cause

Each listing takes the replica thread milliseconds, and stayed in its mailbox after its caller had gone. That time also counted as
the cost of live matches.

## Fix

One listing at a time enters the mailbox, and the others wait with their callers. A read whose caller has gone is dropped.
Admission leaves out the time of listings and overviews.

## Test

`listings_whose_callers_have_gone_do_not_pile_up_in_the_mailbox`.

## Cost

Listings at one host take turns.
