# A forgery that others reloaded was agreed in format 1

**State:** fixed. **Found by:** a review, and shown by an independent test of the known issues.

## How it showed

In a cell of format 1, two seats of three forged a world, the third reloaded it, and the result was `agreed`.

## Cause

Format 1 has no note of who was outvoted.

## Fix

The result reads that from the first eight flags, which format 1 does keep. If there were eight, a later one may have outvoted anybody, so a match of three or more seats is not `agreed`.
The other way was to name no minority in format 1. That takes the minority from every status, and does nothing about flags that an old leader raised.

## Test

`a_majority_gets_no_agreed_result_in_format_1` and `a_majority_cannot_hide_its_forgery_behind_earlier_flags_in_format_1`.

## Cost

A needless replay after eight ties in format 1. During an upgrade a host of the old build may still say `agreed`.
