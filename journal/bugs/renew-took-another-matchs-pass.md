# `renew` took a pass for another match

**State:** fixed. **Found by:** an independent review.

## How it showed

A game gave `renew` the pass of its next match, and stayed in the old one without a word.

## Cause

No SDK compared the pass with its first.

## Fix

Every SDK refuses a pass for another match or seat, and keeps the one that it has.

## Test

`a_pass_for_another_match_or_seat_is_refused_and_changes_nothing`.
